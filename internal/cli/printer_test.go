package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestEveryFormatEscapesControlCharacters(t *testing.T) {
	decoders := map[string]func([]byte, any) error{formatJSON: json.Unmarshal, formatYAML: yaml.Unmarshal, formatTable: nil}
	for _, text := range []string{"\x00", "\x1b[2J", "a\x7f", "a\u0085b", "\u009b2J", "\ufffe", "\n a", "\t\na", "a\r", "\U000e0001😀"} {
		for format, decode := range decoders {
			var output strings.Builder
			result := &vasterlinev1.ListAuditEntriesResponse{Entries: []*vasterlinev1.AuditEntry{{RequestId: text}}}
			require.NoError(t, printer{&output, format}.printResult(result, newTextTable(text).String()), "%s %q", format, text)
			assert.NotRegexp(t, `[^\n\P{Cc}]`, output.String())
			if decode != nil {
				var decoded map[string][]map[string]any
				require.NoError(t, decode([]byte(output.String()), &decoded))
				assert.Equal(t, text, decoded["entries"][0]["request_id"], format)
			}
		}
	}
}

func TestYAMLKeepsTheTypesOfJSON(t *testing.T) {
	value := map[string]any{"count": 12_000_000, "ratio": 1e-7, "name": "010", "state": "true", "none": nil}
	var output strings.Builder
	require.NoError(t, printer{&output, formatYAML}.printResult(value, ""))
	var decoded map[string]any
	require.NoError(t, yaml.Unmarshal([]byte(output.String()), &decoded))
	assert.Equal(t, value, decoded)
}

func TestErrorsEscapeControlCharacters(t *testing.T) {
	var output strings.Builder
	Run([]string{"pop", "run", "--config", "\x1b[2J"}, nil, &output, &output)
	assert.Contains(t, output.String(), `\u001b[2J`)
}
