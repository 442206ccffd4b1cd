package underlay

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vasterline.dev/vasterline/internal/lab/scenario"
)

const redundantScenario = "underlay: {pops: 3, members: {default: 2, IAD: 4, sin: 1}}\nsites: {uplinks: 2}\n"

func TestMemberCounts(t *testing.T) {
	pops := buildNetwork(t, redundantScenario).PoPs
	assert.Equal(t, []int{4, 2, 1}, []int{pops[iad].MemberCount, pops[lhr].MemberCount, pops[sin].MemberCount})
}

func TestBuildRefusesMissingMembersAndUplinks(t *testing.T) {
	for text, expected := range map[string]string{
		"underlay: {members: {xyz: 2}}":                                                       `test.yaml:1: underlay.members.xyz: unknown PoP "xyz"`,
		"underlay: {members: {iad: 2, IAD: 3}}":                                               `"iad" is listed twice`,
		redundantScenario + "events: [{action: kill, pop: lhr, member: 2}]":                   "test.yaml:3: events[0].member: lhr has no member 2",
		redundantScenario + "events: [{action: drain, pop: busiest_home, member: 4}]":         "busiest_home has no member 4",
		redundantScenario + "events: [{action: set_uplink, pop: lhr, uplink: 2, down: true}]": "test.yaml:3: events[0].uplink: no site has uplink 2",
	} {
		definition, err := scenario.Parse("test.yaml", []byte(text))
		require.NoError(t, err)
		_, err = Build(definition)
		assert.ErrorContains(t, err, expected)
	}
}

func TestMemberAndUplinkSelectors(t *testing.T) {
	network := buildNetwork(t, redundantScenario)
	first, second, remote := Endpoint{Kind: KindPoP}, Endpoint{Kind: KindPoP, Member: 1}, Endpoint{Kind: KindPoP, Index: lhr, Member: 1}
	uplink := Endpoint{Kind: KindSite, Uplink: 1}
	links := map[string][2]Endpoint{
		"lan in": {first, second}, "lan out": {second, first}, "path in": {remote, second}, "path out": {second, remote}, "other member": {first, remote},
		"control": {{Kind: KindPoPControl, Member: 1}, {Kind: KindController}},
		"upload":  {uplink, second}, "download": {remote, uplink},
		"other uplink": {{Kind: KindSite}, first}, "other site": {{Kind: KindSite, Index: 1, Uplink: 1}, first},
	}
	for text, expected := range map[string][]string{
		"set_paths":                                                 {"path in", "path out", "other member", "control", "upload", "download", "other uplink", "other site"},
		"set_paths, from: iad":                                      {"path in", "path out", "other member"},
		"set_member, pop: iad, member: 1":                           {"path in", "path out", "control", "upload"},
		"set_member, pop: iad, member: 1, providers: b":             nil,
		"set_member, pop: iad, member: 1, lan: true":                {"lan in", "lan out"},
		"set_member, pop: iad, member: 1, lan: true, one_way: true": {"lan out"},
		"set_access, pop: iad":                                      {"upload", "other uplink"},
		"set_uplink, pop: iad, uplink: 1":                           {"upload", "download"},
		"set_uplink, pop: iad, uplink: 1, one_way: true":            {"download"},
	} {
		state := applyEvents(t, network, "{down: true, action: "+text+"}")
		var downLinks []string
		for name, ends := range links {
			if state.GetLink(ends[0], ends[1], 0).Down {
				downLinks = append(downLinks, name)
			}
		}
		assert.ElementsMatch(t, expected, downLinks, text)
	}
}
