package pop

import (
	"hash/crc32"
	"hash/maphash"
	"net/netip"

	"google.golang.org/protobuf/proto"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/drop"
	"vasterline.dev/vasterline/internal/mesh"
	"vasterline.dev/vasterline/internal/policy"
	"vasterline.dev/vasterline/internal/wire"
)

// assignmentChunkSize fits one datagram on a narrow path.
const assignmentChunkSize = 880

// digestSeed differs between processes, so an edge compares digests only from one PoP.
var digestSeed = maphash.MakeSeed()

type encodedAssignment struct {
	digest   uint64
	checksum uint32
	data     []byte
}

func (w *worker) buildAccessStatus(attached *attachedSite) wire.AccessStatus {
	status := wire.AccessStatus{Ready: w.node.isReadyAt(w.Now())}
	site := w.config.policy.Site(attached.id)
	if site == nil {
		return status
	}
	var digest maphash.Hash
	digest.SetSeed(digestSeed)
	for _, id := range site.PoPs {
		if entry := w.config.findPoP(id); entry != nil {
			maphash.WriteComparable(&digest, entry.digest)
		}
	}
	for _, prefix := range site.Prefixes {
		maphash.WriteComparable(&digest, prefix)
	}
	status.SiteDigest, status.RoutesDigest = digest.Sum64(), w.config.policy.PrefixDigest(site.Tenant)
	return status
}

func (w *worker) sendAccessStatus(site *attachedSite) {
	w.scratch = w.buildAccessStatus(site).Append(w.scratch[:0])
	for peer := range site.allPeers {
		w.SendControl(peer, wire.RecordStatus, w.scratch)
	}
}

// handleAssignmentRequest sends one chunk. The edge asks for each in turn, so the PoP retransmits
// nothing.
func (w *worker) handleAssignmentRequest(attached *attachedSite, peer *mesh.Peer, encoded []byte) drop.Reason {
	request, _, ok := wire.ParseMessage[wire.AssignmentRequest](encoded)
	site := w.config.policy.Site(attached.id)
	if !ok || site == nil {
		return drop.Malformed
	}
	digest := w.buildAccessStatus(attached).SelectDigest(request.WithRoutes)
	document := attached.assignment.Load()
	if document == nil || request.Offset == 0 && document.digest != digest {
		data, _ := proto.Marshal(w.config.buildAssignment(site, request.WithRoutes)) // All its strings are valid UTF-8.
		document = &encodedAssignment{digest, crc32.ChecksumIEEE(data), data}
		attached.assignment.Store(document)
	}
	size := uint32(len(document.data))
	offset := min(request.Offset, size)
	chunk := wire.AssignmentChunk{Digest: document.digest, Checksum: document.checksum, Size: size, Offset: offset}
	w.sendSiteMessage(peer, chunk, document.data[offset:min(offset+assignmentChunkSize, size)])
	return drop.None
}

func (s *snapshot) buildAssignment(site *policy.Site, withRoutes bool) *vasterlinev1.Assignment {
	assignment := &vasterlinev1.Assignment{
		Generation: s.generation,
		Revision:   s.revision,
		SiteId:     uint32(site.ID),
		Prefixes:   appendPrefixes(nil, site.Prefixes),
	}
	for _, id := range site.PoPs {
		if entry := s.findPoP(id); entry != nil {
			assignment.Pops = append(assignment.Pops, entry.endpoint)
		}
	}
	if !withRoutes {
		return assignment
	}
	for other := range s.policy.TenantSites(site.Tenant) {
		if other.ID != site.ID {
			assignment.Routes = appendPrefixes(assignment.Routes, other.Prefixes)
		}
	}
	return assignment
}

func appendPrefixes(texts []string, prefixes []netip.Prefix) []string {
	for _, prefix := range prefixes {
		texts = append(texts, prefix.String())
	}
	return texts
}
