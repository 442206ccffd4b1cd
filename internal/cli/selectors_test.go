package cli

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestJSONOutputOmitsUnsetSelectors(t *testing.T) {
	var output bytes.Buffer
	rule := &vasterlinev1.Rule{Name: `,"dscp":[]`, SourcePrefixes: []string{"10.0.0.0/8"}, Deny: true}
	require.NoError(t, printer{&output, formatJSON}.printResult(rule, ""))
	require.JSONEq(t, `{"name": ",\"dscp\":[]", "source_prefixes": ["10.0.0.0/8"], "class": "", "deny": true}`, output.String())
}
