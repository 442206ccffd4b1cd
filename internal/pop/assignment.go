package pop

import (
	"hash/maphash"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/transfer"
	"vasterline.dev/vasterline/internal/wire"
)

// digestSeed differs between processes, so an edge compares digests only from one PoP.
var digestSeed = maphash.MakeSeed()

// encodedAssignment is the answer to an edge's request. A download in progress outlasts its key.
type encodedAssignment struct {
	*transfer.Document
	assignmentKey
}

type assignmentKey struct {
	base, version wire.ConfigVersion
	withRoutes    bool
}

func (w *worker) handleAssignmentRequest(attached *attachedSite, peer *mesh.Peer, encoded []byte) drop.Reason {
	request, _, ok := wire.ParseMessage[wire.AssignmentRequest](encoded)
	site := w.config.policy.Site(attached.id)
	if !ok || site == nil {
		return drop.Malformed
	}
	version := wire.ConfigVersion{Generation: uint8(w.config.generation), Revision: w.config.revision}
	document, key := attached.assignment.Load(), assignmentKey{request.Base, version, request.WithRoutes}
	if document == nil || document.ID != request.Document && document.assignmentKey != key {
		update, status := w.config.buildAssignmentUpdate(site, request), w.buildAccessStatus(attached, peer)
		update.SiteDigest, update.RoutesDigest = status.SiteDigest, status.RoutesDigest
		data, _ := proto.Marshal(update) // All its strings are valid UTF-8.
		document = &encodedAssignment{transfer.NewDocument(data), key}
		attached.assignment.Store(document)
	}
	for header, data := range document.SelectChunks(request.ChunkRequest) {
		w.sendDirectMessage(peer, wire.AssignmentChunk{ChunkHeader: header}, data)
	}
	return drop.None
}

func (s *snapshot) buildAssignmentUpdate(site *policy.Site, request wire.AssignmentRequest) *controlv1.AssignmentUpdate {
	assignment := &vasterlinev1.Assignment{
		Generation: s.generation,
		Revision:   s.revision,
		SiteId:     uint32(site.ID),
		Prefixes:   appendPrefixes(nil, slices.Concat(site.Prefixes, site.BackupPrefixes)),
	}
	for _, id := range site.PoPs {
		if entry := s.findPoP(id); entry != nil {
			assignment.Pops = append(assignment.Pops, entry.endpoint)
		}
	}
	update := &controlv1.AssignmentUpdate{Assignment: assignment}
	switch {
	case !request.WithRoutes:
	case request.Base != wire.ConfigVersion{}:
		added, withdrawn := s.policy.ListPrefixChanges(site.Tenant, request.Base.Revision)
		update.IsDelta, assignment.Routes, update.WithdrawnRoutes = true, appendPrefixes(nil, added), appendPrefixes(nil, withdrawn)
	default:
		for other := range s.policy.TenantSites(site.Tenant) {
			for _, prefix := range other.Prefixes {
				if other.ID != site.ID && !slices.Contains(site.BackupPrefixes, prefix) {
					assignment.Routes = append(assignment.Routes, prefix.String())
				}
			}
		}
	}
	return update
}

func appendPrefixes(texts []string, prefixes []netip.Prefix) []string {
	for _, prefix := range prefixes {
		texts = append(texts, prefix.String())
	}
	return texts
}
