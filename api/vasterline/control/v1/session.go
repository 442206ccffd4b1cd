// Package controlv1 holds the messages between PoPs and the controller.
package controlv1

import "cmp"

// Compare orders versions by generation and then revision. nil equals the zero version.
func (x *ConfigVersion) Compare(other *ConfigVersion) int {
	return cmp.Or(cmp.Compare(x.GetGeneration(), other.GetGeneration()), cmp.Compare(x.GetRevision(), other.GetRevision()))
}

// GetVersion returns the version that the update leads to.
func (x *SignedConfig) GetVersion() *ConfigVersion {
	return &ConfigVersion{Generation: x.GetGeneration(), Revision: x.GetRevision()}
}

// Compare orders leaderships by generation and then term.
func (x *Leadership) Compare(other *Leadership) int {
	return cmp.Or(cmp.Compare(x.GetGeneration(), other.GetGeneration()), cmp.Compare(x.GetTerm(), other.GetTerm()))
}
