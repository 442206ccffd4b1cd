package policy

import (
	"vasterline.dev/vasterline/internal/ippacket"
	"vasterline.dev/vasterline/internal/wire"
)

// Verdict says whether a packet is forwarded, or why not. The zero value drops it.
type Verdict uint8

const (
	// SpoofedSource means that the source site is unknown or does not own the source address.
	SpoofedSource Verdict = iota
	// NoRoute means that no site of the tenant owns the destination address.
	NoRoute
	// Denied means that a deny rule matched.
	Denied
	// Forward means that the packet goes to Decision.Destination in Decision.Class.
	Forward
)

func (v Verdict) String() string {
	return [...]string{"spoofed_source", "no_route", "denied", "forward"}[v]
}

// Decision is the result of Classify.
type Decision struct {
	Verdict Verdict
	// IsSourceRevoked is set for Forward if the source site has no key, and so cannot send.
	IsSourceRevoked bool
	// Destination is set for Denied and Forward. It may be the source site.
	Destination *Site
	// Class is set for Forward.
	Class *Class
	// Rule is nil if no rule matched.
	Rule *Rule
}

// Classify decides on a packet that the site sourceID sent. Both addresses are resolved by the
// longest prefix within that site's tenant.
//
// Fragments are classified without state. The first fragment decides whether its datagram can be
// reassembled, so it is denied if a deny rule may match. A later fragment is useless without the
// first, so it is forwarded if a class rule may match.
func (t *Table) Classify(sourceID wire.SiteID, flow *ippacket.Flow) Decision {
	source := t.Site(sourceID)
	if source == nil {
		return Decision{Verdict: SpoofedSource}
	}
	tenant := t.tenants.get(source.Tenant)
	if owner, _ := tenant.routes.Lookup(flow.Source); owner != source {
		return Decision{Verdict: SpoofedSource}
	}
	destination, found := tenant.routes.Lookup(flow.Destination)
	if !found {
		return Decision{Verdict: NoRoute}
	}

	query := ruleQuery{flow: flow, source: sourceID, destination: destination.ID}
	query.assumeDenyMatches = flow.Fragment == ippacket.AmbiguousFirstFragment
	rule := query.findRule(tenant.rules, t.sharedRules)
	if rule != nil && rule.class == denyClass && flow.Fragment.IsLater() {
		query.assumeClassMatches = true
		rule = query.findRule(tenant.rules, t.sharedRules)
	}
	class := t.defaultClass
	if rule != nil {
		class = t.classes[rule.class]
	}
	if class == nil {
		return Decision{Verdict: Denied, Destination: destination, Rule: rule}
	}
	return Decision{Verdict: Forward, Destination: destination, Class: class, Rule: rule, IsSourceRevoked: source.PublicKey == [32]byte{}}
}
