package config

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	statev1 "vasterline.dev/vasterline/api/vasterline/state/v1"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/wire"
)

// restoreActor is the actor of the audit entry that lists the adopted revocations.
const restoreActor = "(restore)"

// PrepareRestore returns the state with which a backup's state s starts a cluster. Any token may have been
// deleted or used since the backup, so it has none, nor the results with which a join could be repeated.
// Any node may have been revoked, so unless isForced it is pending until a FinishRestore command.
func (s *State) PrepareRestore(isForced bool) *State {
	next := s.clone()
	next.tokens, next.results = btree.Map[string, *vasterlinev1.Token]{}, boundedLog[*statev1.Result]{}
	next.pendingRestore = cmp.Or(s.pendingRestore, &statev1.PendingRestore{Revision: s.revision, LastNodeId: s.lastNodeID})
	if isForced || len(s.ListPoPNodes()) == 0 {
		next.pendingRestore = nil
	}
	return next
}

// IsRestorePending reports whether the state may hold revoked identities, and so must not be published.
func (s *State) IsRestorePending() bool { return s.pendingRestore != nil }

// ListRevokedNodes returns the sorted IDs of the backup's nodes that held, a full configuration, has
// revoked, replaced or deleted. It requires a pending restore.
func (s *State) ListRevokedNodes(held *vasterlinev1.ConfigUpdate) []uint64 {
	backup := s.pendingRestore
	backupVersion := wire.ConfigVersion{Generation: uint8(backup.LastNodeId >> generationNodeIDShift), Revision: backup.Revision}
	if !wire.NewConfigVersion(held).IsAfter(backupVersion) {
		return nil
	}
	validIDs := listNodeIDs(held.Put...)
	return slices.DeleteFunc(listNodeIDs(s.objects.Values()...), func(id uint64) bool {
		return id > backup.LastNodeId || containsSorted(validIDs, id)
	})
}

func (t *transaction) finishRestore(request *statev1.FinishRestore) *Error {
	t.actor, t.next.pendingRestore = &vasterlinev1.Token{Name: restoreActor}, nil
	isRevoked := func(id uint64) bool { return containsSorted(request.RevokedNodeIds, id) }
	for _, key := range t.base.objects.Keys() {
		if !slices.ContainsFunc(listNodeIDs(t.base.findByKey(key)), isRevoked) {
			continue
		}
		object, err := t.editObject(key)
		if err != nil {
			return err
		}
		visitIdentities(object, func(nodeID uint64, clearIdentity func()) {
			if isRevoked(nodeID) {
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
func listNodeIDs(objects ...*vasterlinev1.Object) (ids []uint64) {
	for _, object := range objects {
		visitIdentities(object, func(nodeID uint64, _ func()) { ids = append(ids, nodeID) })
	}
	slices.Sort(ids)
	return ids
}

// visitIdentities finds identity fields by their type, so that it cannot miss one that the schema gains.
func visitIdentities(object *vasterlinev1.Object, visit func(nodeID uint64, clearIdentity func())) {
	_ = protorange.Range(object.ProtoReflect(), func(path protopath.Values) error { // Only the callback can fail.
		last := path.Index(-1)
		if field := last.Step.FieldDescriptor(); field != nil && field.Message() == new(vasterlinev1.Identity).ProtoReflect().Descriptor() {
			visit(last.Value.Message().Interface().(*vasterlinev1.Identity).NodeId, func() { path.Index(-2).Value.Message().Clear(field) })
		}
		return nil
	})
}
