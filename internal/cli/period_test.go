package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 8, 13, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{
		"10m": "2027-01-08 12:50:00", "-1h30m": "2027-01-08 11:30:00", " 7d ago ": "2027-01-01 13:00:00",
		"9:05": "2027-01-08 09:05:00", "14:05:30": "2027-01-07 14:05:30", "13:30+01:00": "2027-01-08 12:30:00",
		"2027-01-02": "2027-01-02 00:00:00", "2027-01-02 14:05": "2027-01-02 14:05:00", "2027-01-02t14:05:00.123z": "2027-01-02 14:05:00",
	} {
		parsed, err := parseTime(text, now)
		require.NoError(t, err, text)
		assert.Equal(t, expected, parsed.UTC().Format(time.DateTime), text)
	}
	for _, text := range []string{"", "10", "yesterday", "01/02/2027", "25:00"} {
		_, err := parseTime(text, now)
		assert.ErrorContains(t, err, "expected an age", text)
	}
}
