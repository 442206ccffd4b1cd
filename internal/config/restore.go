package config

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	statev1 "vasterline.dev/vasterline/api/vasterline/state/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

// restoreActor is the actor of the audit entry that lists the adopted revocations.
const restoreActor = "(restore)"

// maxUntrackedRanges bounds what every published revision carries. The nodes of further ranges count as revoked.
const maxUntrackedRanges = 256

// PrepareRestore returns the state with which a backup's state s starts a cluster. Any token may have been
// deleted or used since the backup, so it has none, nor the results with which a join could be repeated.
// Any node may have been revoked, so unless isForced it is pending until a FinishRestore command.
func (s *State) PrepareRestore(isForced bool) *State {
	next := s.clone()
	next.tokens, next.results = btree.Map[string, *vasterlinev1.Token]{}, boundedLog[*statev1.Result]{}
	next.pendingRestore = cmp.Or(s.pendingRestore, &statev1.PendingRestore{Revision: s.revision, LastNodeId: s.lastNodeID})
	next.lastRestore = &statev1.Restore{IsForced: isForced, UntrackedNodeIdBounds: s.lastRestore.GetUntrackedNodeIdBounds()}
	if isForced || len(s.ListPoPNodes()) == 0 {
		next.pendingRestore = nil
	}
	return next
}

// IsRestorePending reports whether the state may hold revoked identities, and so must not be published.
func (s *State) IsRestorePending() bool { return s.pendingRestore != nil }

// GetLastRestore returns nil unless version 0.3.0 or later has restored the state.
func (s *State) GetLastRestore() *statev1.Restore { return s.lastRestore }

// StartGeneration follows PrepareRestore. Two hosts that restore one backup cannot know of each other, and select
// the same generation. So revisions continue from now, and IDs from the random idOffset in the generation's range.
func (s *State) StartGeneration(generation uint8, now time.Time, idOffset uint32) *State {
	next := s.clone()
	next.revision = max(s.revision+1, uint64(now.UnixMicro()))
	baseID := uint32(generation)<<generationIDShift + idOffset%(1<<(generationIDShift-1))
	next.lastTenantID, next.lastSiteID = max(s.lastTenantID, baseID), max(s.lastSiteID, baseID)
	next.lastNodeID = uint64(generation)<<generationNodeIDShift + uint64(idOffset%(1<<(generationNodeIDShift-1)))
	next.lastRestore = &statev1.Restore{FirstRevision: next.revision, IsForced: s.lastRestore.GetIsForced()}
	next.setUntrackedNodeIDs(newIDRange(0, next.lastNodeID).subtractSet(s.ListTrackedNodeIDBounds()))
	return next
}

func (s *State) setUntrackedNodeIDs(ids idSet) {
	s.lastRestore = proto.CloneOf(s.lastRestore)
	s.lastRestore.UntrackedNodeIdBounds = ids.limitRanges(maxUntrackedRanges)
}

// ListTrackedNodeIDBounds returns the idSet of the nodes that are revoked unless the state has them. It omits those
// that were valid when a restore dropped them.
func (s *State) ListTrackedNodeIDBounds() []uint64 {
	return newIDRange(0, s.lastNodeID).subtractSet(s.lastRestore.GetUntrackedNodeIdBounds())
}

// BuildFinishRestore returns the command that adopts what held, a full configuration, has revoked, replaced or deleted,
// or nil if none is needed. trackedBounds is ListTrackedNodeIDBounds of held's state, or nil from version 0.2.0.
func (s *State) BuildFinishRestore(held *vasterlinev1.ConfigUpdate, trackedBounds []uint64) *statev1.FinishRestore {
	if s.lastRestore.GetIsForced() {
		return nil
	}
	if len(trackedBounds) == 0 {
		trackedBounds = newIDRange(0, s.inferLastNodeID(held))
	}
	heldKeys := mapPublicKeys(held.Put...)
	revokedIDs := idSet(trackedBounds).subtractSet(newIDSet(slices.Sorted(maps.Keys(heldKeys))))
	request := &statev1.FinishRestore{RevokedNodeIdBounds: revokedIDs.intersectSet(s.lastRestore.GetUntrackedNodeIdBounds())}
	for id, key := range mapPublicKeys(s.objects.Values()...) {
		// An offline backup can hold an uncommitted join, whose ID the cluster then gave to another key.
		if heldKey, isHeld := heldKeys[id]; revokedIDs.containsID(id) || isHeld && !bytes.Equal(key, heldKey) {
			request.RevokedNodeIds = append(request.RevokedNodeIds, id)
		}
	}
	if !s.IsRestorePending() && proto.Size(request) == 0 {
		return nil
	}
	slices.Sort(request.RevokedNodeIds)
	return request
}

// inferLastNodeID returns the highest node ID that the history of held is known to have passed.
func (s *State) inferLastNodeID(held *vasterlinev1.ConfigUpdate) uint64 {
	lastID := slices.Max(append(listNodeIDs(held.Put...), uint64(held.Generation)<<generationNodeIDShift))
	includeID := func(id, revision uint64) {
		if id>>generationNodeIDShift == uint64(held.Generation) && revision <= held.Revision {
			lastID = max(lastID, id)
		}
	}
	includeID(s.pendingRestore.GetLastNodeId(), s.pendingRestore.GetRevision())
	for _, object := range s.objects.Values() {
		for _, id := range listNodeIDs(object) {
			includeID(id, object.Revision)
		}
	}
	return lastID
}

func (t *transaction) finishRestore(request *statev1.FinishRestore) *Error {
	t.actor, t.next.pendingRestore = &vasterlinev1.Token{Name: restoreActor}, nil
	if t.base.lastRestore != nil {
		t.next.setUntrackedNodeIDs(idSet(t.base.lastRestore.UntrackedNodeIdBounds).subtractSet(request.RevokedNodeIdBounds))
	}
	isRevoked := func(id uint64) bool { return containsSorted(request.RevokedNodeIds, id) }
	for _, key := range t.base.objects.Keys() {
		if !slices.ContainsFunc(listNodeIDs(t.base.findByKey(key)), isRevoked) {
			continue
		}
		object, err := t.editObject(key)
		if err != nil {
			return err
		}
		visitIdentities(object, func(identity *vasterlinev1.Identity, clearIdentity func()) {
			if isRevoked(identity.NodeId) {
				clearIdentity()
			}
		})
	}
	return t.finalizeState()
}

func containsSorted(ids []uint64, id uint64) bool {
	_, found := slices.BinarySearch(ids, id)
	return found
}

// listNodeIDs returns a sorted list.
func listNodeIDs(objects ...*vasterlinev1.Object) []uint64 {
	return slices.Sorted(maps.Keys(mapPublicKeys(objects...)))
}

// mapPublicKeys returns the key of each node ID.
func mapPublicKeys(objects ...*vasterlinev1.Object) map[uint64][]byte {
	keys := map[uint64][]byte{}
	for _, object := range objects {
		visitIdentities(object, func(identity *vasterlinev1.Identity, _ func()) { keys[identity.NodeId] = identity.PublicKey })
	}
	return keys
}

// visitIdentities finds identity fields by their type, so that it cannot miss one that the schema gains.
func visitIdentities(object *vasterlinev1.Object, visit func(identity *vasterlinev1.Identity, clearIdentity func())) {
	_ = protorange.Range(object.ProtoReflect(), func(path protopath.Values) error { // Only the callback can fail.
		last := path.Index(-1)
		if field := last.Step.FieldDescriptor(); field != nil && field.Message() == new(vasterlinev1.Identity).ProtoReflect().Descriptor() {
			visit(last.Value.Message().Interface().(*vasterlinev1.Identity), func() { path.Index(-2).Value.Message().Clear(field) })
		}
		return nil
	})
}
