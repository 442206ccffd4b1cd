package policy

import "vasterline.dev/vasterline/internal/wire"

// buildFlowFilter covers the rule at index by its most selective field that an edge can test.
func (c *selectorColumns) buildFlowFilter(index int) wire.FlowFilter {
	codePoints := buildBitmap(c.codePoints[index])
	switch destinationPorts, sourcePorts := c.destinationPorts[index], c.sourcePorts[index]; {
	case codePoints&1 == 0: // Most packets have DSCP 0.
		return wire.FlowFilter{CodePoints: codePoints}
	case len(destinationPorts) > 0:
		return wire.FlowFilter{Ports: buildBitmap(destinationPorts)}
	case len(sourcePorts) > 0:
		return wire.FlowFilter{Ports: buildBitmap(sourcePorts)}
	}
	return wire.FlowFilter{CodePoints: codePoints}
}

// buildBitmap sets the bit of each value of selector, modulo 64. An empty selector matches every value.
func buildBitmap(selector []valueRange) (bitmap uint64) {
	if len(selector) == 0 {
		return ^bitmap
	}
	for _, values := range selector {
		for value := values.first; value <= min(values.last, values.first+63); value++ {
			bitmap |= 1 << (value % 64)
		}
	}
	return bitmap
}

// GetDuplicatedFlows returns a filter that matches every flow of a tenant that may have a class with two copies.
func (t *Table) GetDuplicatedFlows(id wire.TenantID) (filter wire.FlowFilter) {
	if t.defaultClass != nil && t.defaultClass.Copies > 1 {
		return wire.FlowFilter{CodePoints: ^uint64(0)}
	}
	lists := [...]*ruleList{t.sharedRules, nil}
	if tenant := t.tenants.get(id); tenant != nil {
		lists[1] = tenant.rules
	}
	for _, list := range lists {
		if list == nil {
			continue
		}
		for classID, classFilter := range list.flowFilters {
			if class := t.classes[classID]; class != nil && class.Copies > 1 {
				filter = filter.Union(classFilter)
			}
		}
	}
	return filter
}
