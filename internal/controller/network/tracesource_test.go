package network

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
)

func TestTheDefaultSourceOfATraceAvoidsNestedSites(t *testing.T) {
	hub := &vasterlinev1.Site{Name: "hub", Tenant: "acme", Prefixes: []string{"fd00::/8", "10.0.0.0/8"}}
	for expected, nested := range map[string][]string{
		"10.0.0.1":   {"10.1.0.0/16", "0.0.0.0/0"},
		"10.2.0.0":   {"10.1.0.0/16", "10.0.0.0/24", "10.0.0.0/16"},
		"invalid IP": {"10.0.0.0/9", "10.128.0.0/9"},
	} {
		address, _ := findHostAddress(hub, slices.Values([]*vasterlinev1.Object{
			vasterlinev1.NewObject(hub),
			vasterlinev1.NewObject(&vasterlinev1.Site{Name: "branch", Tenant: "acme", Prefixes: nested}),
			vasterlinev1.NewObject(&vasterlinev1.Site{Name: "foreign", Tenant: "other", Prefixes: []string{"10.0.0.0/9"}}),
		}), 32)
		assert.Equal(t, expected, address.String())
	}
}
