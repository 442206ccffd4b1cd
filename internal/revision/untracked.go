package revision

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
)

// MaxLineageBytes is the size up to which a lineage lets a signed header fit the first chunk of a transfer between PoPs.
const MaxLineageBytes = 140

// untrackedDigestBytes resists a second preimage. Only replicas choose what is hashed.
const untrackedDigestBytes = 16

// untrackedNodes is the part of a lineage that has no size limit. It is sent with the objects, and only when it changes.
type untrackedNodes struct {
	bounds []uint64
	digest []byte
	// revision is the one with which this holder received bounds. They can change without a new revision.
	revision uint64
}

// HashUntrackedNodeIDs returns the value of Lineage.untracked_node_id_digest for bounds.
func HashUntrackedNodeIDs(bounds []uint64) []byte {
	if len(bounds) == 0 {
		return nil
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, bounds) // It fails only for a type without a fixed size.
	digest := sha256.Sum256(encoded)
	return digest[:untrackedDigestBytes]
}

// WithUntrackedNodeIDs returns c with bounds, or with those that c already has, if their digest is the signed one.
// Otherwise the result has none.
func (c *Config) WithUntrackedNodeIDs(bounds []uint64) *Config {
	next := *c
	next.updateUntrackedNodeIDs(bounds)
	return &next
}

func (c *Config) updateUntrackedNodeIDs(bounds []uint64) {
	highWaterMark, _ := c.ParseHighWaterMark() // An invalid one has no digest.
	if signedDigest := highWaterMark.GetLineage().GetUntrackedNodeIdDigest(); !bytes.Equal(signedDigest, c.untracked.digest) {
		if c.untracked = (untrackedNodes{}); bytes.Equal(signedDigest, HashUntrackedNodeIDs(bounds)) {
			c.untracked = untrackedNodes{bounds, signedDigest, c.version.Revision}
		}
	}
}

// GetUntrackedNodeIDs returns the verified exceptions to the tracked node IDs of c's lineage.
func (c *Config) GetUntrackedNodeIDs() []uint64 { return c.untracked.bounds }

// AttachUntrackedNodeIDs adds them to update, which leads from baseRevision to c, unless the base has them.
func (c *Config) AttachUntrackedNodeIDs(update *controlv1.SignedConfig, baseRevision uint64) {
	if update.Full || baseRevision <= c.untracked.revision {
		update.UntrackedNodeIdBounds = c.untracked.bounds
	}
}
