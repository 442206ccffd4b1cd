package policy

import "vasterline.dev/vasterline/internal/wire"

// addCodePoints records the DSCP selector of a rule for class. One that includes 0 selects too much to predict a class.
func (l *ruleList) addCodePoints(class wire.ClassID, selector []valueRange) {
	var set wire.CodePointSet
	for _, values := range selector {
		set |= 2<<values.last - 1<<values.first
	}
	if set != 0 && !set.Contains(0) {
		l.codePoints[class] |= set
	}
}

// GetDuplicatedCodePoints returns the DSCPs that suggest a class with two copies in a tenant's packets.
func (t *Table) GetDuplicatedCodePoints(id wire.TenantID) (set wire.CodePointSet) {
	if t.defaultClass != nil && t.defaultClass.Copies > 1 {
		return ^set
	}
	lists := [...]*ruleList{t.sharedRules, nil}
	if tenant := t.tenants.get(id); tenant != nil {
		lists[1] = tenant.rules
	}
	for _, list := range lists {
		if list == nil {
			continue
		}
		for classID, codePoints := range list.codePoints {
			if class := t.classes[classID]; class != nil && class.Copies > 1 {
				set |= codePoints
			}
		}
	}
	return set
}
