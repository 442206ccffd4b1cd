package emulator

import (
	"encoding/binary"
	"math/bits"
)

// linkID is the advertised IP addresses of both ends of a link.
type linkID uint64

func newLinkID(source, destination [4]byte) linkID {
	return linkID(binary.BigEndian.Uint32(source[:]))<<32 | linkID(binary.BigEndian.Uint32(destination[:]))
}

// linkTable is a chained hash table. Unlike a map, it lets a batch prefetch its buckets.
type linkTable struct {
	buckets []*link
	links   []*link
}

func (t *linkTable) getBucket(id linkID) **link {
	index, _ := bits.Mul64(uint64(id)*0x9e3779b97f4a7c15, uint64(len(t.buckets)))
	return &t.buckets[index]
}

func (t *linkTable) findLink(id linkID) *link {
	found := *t.getBucket(id)
	for found != nil && found.id != id {
		found = found.next
	}
	return found
}

func (t *linkTable) addLink(added *link) {
	t.links = append(t.links, added)
	unindexed := t.links[len(t.links)-1:]
	if len(t.buckets) < 2*len(t.links) {
		t.buckets, unindexed = make([]*link, 4*len(t.links)), t.links
	}
	for _, current := range unindexed {
		bucket := t.getBucket(current.id)
		current.next, *bucket = *bucket, current
	}
}
