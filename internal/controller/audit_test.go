package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/api/client"
	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/controller/controllertest"
)

func TestBackupIsAudited(t *testing.T) {
	t.Parallel()
	admin := controllertest.StartCluster(t, 2).NewClient()
	_, err := admin.Backup(t.Context())
	require.NoError(t, err)
	audit, err := client.Call(t.Context(), admin.Access.ListAuditEntries, &vasterlinev1.ListAuditEntriesRequest{Object: &vasterlinev1.Reference{Kind: "backup"}})
	require.NoError(t, err)
	require.NotEmpty(t, audit.Entries)
	require.Equal(t, "admin", audit.Entries[0].Actor)
}
