package cli

import (
	"maps"
	"slices"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/feature"
)

// formatSoftware has a row for each build, with the features that it lacks and another node of its kind has.
func formatSoftware(groups []*vasterlinev1.SoftwareGroup) string {
	table := newTextTable("KIND", "VERSION", "NODES", "FEATURES", "MISSING")
	for _, group := range groups {
		missing := map[string]bool{}
		for _, other := range groups {
			if other.Kind == group.Kind {
				for _, name := range feature.ListMissing(other.Software.GetFeatures(), group.Software.GetFeatures()) {
					missing[name] = true
				}
			}
		}
		table.addRow(group.Kind, group.Software.GetVersion(), abbreviateList(group.Names, 5),
			len(group.Software.GetFeatures()), abbreviateList(slices.Sorted(maps.Keys(missing)), 3))
	}
	return table.String()
}
