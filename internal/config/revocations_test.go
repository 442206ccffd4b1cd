package config

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	statev1 "vasterline.dev/vasterline/api/vasterline/state/v1"
)

func (c *testClient) restoreBackup(backup *State, generation uint8, isForced bool) {
	restored, token := backup.PrepareRestore(isForced).StartGeneration(generation, *c.now, 1000).AddAdminToken("restored", *c.now)
	c.token = token
	require.NoError(c.t, c.machine.Restore(generation, marshalState(c.t, restored)))
}

func (c *testClient) adoptRevocations(held *State) {
	if request := c.machine.State().BuildFinishRestore(held.UpdateSince(0, 0), held.ListTrackedNodeIDBounds()); request != nil {
		_, err := c.sendCommand(&statev1.Command{Request: &statev1.Command_FinishRestore{FinishRestore: request}})
		require.NoError(c.t, err)
	}
}

func (c *testClient) requireJoinedPoPs(expected ...string) {
	c.t.Helper()
	var names []string
	for _, node := range c.machine.State().ListPoPNodes() {
		names = append(names, node.Name)
	}
	require.Equal(c.t, expected, names)
}

func TestRestoreAdoptsRevocationsDespiteUncommittedWritesInTheBackup(t *testing.T) {
	c := newTestClient(t)
	c.enrollNode("pop", "iad", 1)
	c.enrollNode("pop", "lhr", 2)
	committed := c.machine.State()
	c.enrollNode("pop", "sin", 3)
	c.mustApply(`operations {put {tenant {name: "uncommitted"}}}`)
	backup := c.machine.State()

	require.NoError(t, c.machine.Restore(0, marshalState(t, committed)))
	c.mustApply(`operations {set_identity {object {kind: "pop" name: "lhr"}}}`)
	withoutLineage := c.machine.State().UpdateSince(0, 0)
	c.enrollNode("site", "acme-1", 4) // It gets the node ID of sin.
	held := c.machine.State()

	c.restoreBackup(backup, 1, false)
	require.Contains(t, c.machine.State().BuildFinishRestore(withoutLineage, nil).RevokedNodeIds, committed.lastNodeID)
	c.adoptRevocations(held)
	c.requireJoinedPoPs("iad")
}

func TestRestoreAfterTheWrongBackupRevokesExactlyTheRevokedNodes(t *testing.T) {
	c := newTestClient(t)
	c.enrollNode("pop", "iad", 1)
	older := c.machine.State()
	c.enrollNode("pop", "lhr", 2)
	c.enrollNode("pop", "sin", 3)
	current := c.machine.State()
	c.mustApply(`operations {set_identity {object {kind: "pop" name: "sin"}}}`)
	for index, backup := range []*State{older, older, current} {
		held := c.machine.State()
		c.restoreBackup(backup, uint8(index+1), false)
		c.adoptRevocations(held)
	}
	c.requireJoinedPoPs("iad", "lhr")
}

func TestLateRevocationsAreAdoptedUnlessTheRestoreWasForced(t *testing.T) {
	c := newTestClient(t)
	c.enrollNode("pop", "iad", 1)
	c.enrollNode("pop", "lhr", 2)
	backup := c.machine.State()
	c.mustApply(`operations {set_identity {object {kind: "pop" name: "lhr"}}}`)
	late := c.machine.State()
	for isForced, expected := range map[bool][]string{false: {"iad", "sin"}, true: {"iad", "lhr", "sin"}} {
		c.restoreBackup(backup, 1, isForced)
		c.adoptRevocations(backup)
		c.enrollNode("pop", "sin", 3)
		c.adoptRevocations(late)
		c.requireJoinedPoPs(expected...)
	}
}

func TestIDSetMatchesBitOperations(t *testing.T) {
	convertMask := func(mask uint64) idSet {
		var ids []uint64
		for id := range uint64(64) {
			if mask>>id&1 != 0 {
				ids = append(ids, id)
			}
		}
		return newIDSet(ids)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		a, b := random.Uint64(), random.Uint64()
		require.Equal(t, convertMask(a&^b), convertMask(a).subtractSet(convertMask(b)))
		require.Equal(t, convertMask(a&b), convertMask(a).intersectSet(convertMask(b)))
	}
	require.Equal(t, idSet{1, 3, 7, 20}, idSet{1, 3, 4, 5, 7, 20}.limitRanges(2))
}
