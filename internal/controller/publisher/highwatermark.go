package publisher

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	controlv1 "vasterline.dev/vasterline/api/vasterline/control/v1"
	"vasterline.dev/vasterline/internal/controller/store"
)

// highWaterMarkKey authenticates the high-water marks that PoPs return, so that no PoP can fence the cluster with its own.
type highWaterMarkKey [sha256.Size]byte

func (k highWaterMarkKey) computeMAC(highWaterMark *controlv1.HighWaterMark) []byte {
	mac := hmac.New(sha256.New, k[:])
	fmt.Fprintln(mac, highWaterMark.GetConfigVersion().GetGeneration(), highWaterMark.GetConfigVersion().GetRevision(), highWaterMark.GetTerm())
	return mac.Sum(nil)
}

func (k highWaterMarkKey) computeLineageMAC(highWaterMark *controlv1.HighWaterMark) []byte {
	mac, lineage := hmac.New(sha256.New, k[:]), highWaterMark.GetLineage()
	// The other fields are read only from a signed configuration.
	fmt.Fprintf(mac, "lineage %x %d %d %d %d %d", highWaterMark.GetMac(),
		lineage.GetWriteTerm(), lineage.GetWriteIndex(), lineage.GetWriteTermDigest(), lineage.GetFirstRevision(), lineage.GetTrackedNodeIdBounds())
	return mac.Sum(nil)
}

func (k highWaterMarkKey) isAuthentic(highWaterMark *controlv1.HighWaterMark) bool {
	return hmac.Equal(highWaterMark.GetMac(), k.computeMAC(highWaterMark)) &&
		(highWaterMark.Lineage == nil || hmac.Equal(highWaterMark.LineageMac, k.computeLineageMAC(highWaterMark)))
}

func getLastWrite(lineage *controlv1.Lineage) store.WriteID {
	return store.WriteID{Term: lineage.GetWriteTerm(), Index: lineage.GetWriteIndex(), TermDigest: lineage.GetWriteTermDigest()}
}

func convertHighWaterMark(highWaterMark *controlv1.HighWaterMark) store.HighWaterMark {
	version := highWaterMark.ConfigVersion
	return store.HighWaterMark{
		Generation: uint8(version.GetGeneration()), Term: highWaterMark.Term, Revision: version.GetRevision(), LastWrite: getLastWrite(highWaterMark.Lineage),
	}
}
