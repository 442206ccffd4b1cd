package vasterlinev1

import "slices"

// ListLocalPrefixes returns the prefixes that the site may receive for and send from.
func (x *Site) ListLocalPrefixes() []string {
	return slices.Concat(x.GetPrefixes(), x.GetBackupPrefixes())
}

// AppendRoutesTo appends the prefixes of other that the site reaches through the backbone. It omits those
// that the site backs up, because their packets would return to the PoP that has delivered them.
func (x *Site) AppendRoutesTo(routes []string, other *Site) []string {
	for _, prefix := range other.GetPrefixes() {
		if other.Id != x.Id && !slices.Contains(x.BackupPrefixes, prefix) {
			routes = append(routes, prefix)
		}
	}
	return routes
}
