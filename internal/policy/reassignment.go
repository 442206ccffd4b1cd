package policy

import (
	"iter"
	"net/netip"
	"slices"

	vasterlinev1 "vasterline.dev/vasterline/api/vasterline/v1"
	"vasterline.dev/vasterline/internal/wire"
)

// ListReassignedPrefixes yields the prefixes in which update, which led from previous to t, may have taken an address from a site.
func (t *Table) ListReassignedPrefixes(previous *Table, update *vasterlinev1.ConfigUpdate) iter.Seq2[wire.TenantID, netip.Prefix] {
	var changed []*Site
	if update.GetFull() {
		changed = previous.sites.collectValues()
	}
	for _, object := range slices.Concat(update.GetDeleted(), update.GetPut()) {
		name := object.GetSite().GetName()
		changed = append(changed, previous.SiteByName(name), t.SiteByName(name))
	}
	return func(yield func(wire.TenantID, netip.Prefix) bool) {
		for _, site := range slices.DeleteFunc(changed, func(site *Site) bool { return site == nil }) {
			for _, prefix := range site.Prefixes {
				if owner := previous.findOwner(site.Tenant, prefix); owner != 0 && owner != t.findOwner(site.Tenant, prefix) && !yield(site.Tenant, prefix) {
					return
				}
			}
		}
	}
}

// findOwner returns the site with the longest prefix that contains prefix, or 0.
func (t *Table) findOwner(id wire.TenantID, prefix netip.Prefix) wire.SiteID {
	if tenant := t.tenants.get(id); tenant != nil {
		if owner, found := tenant.routes.LookupPrefix(prefix); found {
			return owner.ID
		}
	}
	return 0
}
