package report

// Exemption names a case in which no design could keep a promise.
type Exemption string

// The exemptions.
const (
	UnreachableChange Exemption = "unreachable_change"
	LostDisk          Exemption = "lost_disk"
	ForbiddenFlow     Exemption = "forbidden_flow"
	UnavoidableLoss   Exemption = "unavoidable_loss"
)

// Exemptions lists the exemptions in the order in which they are shown.
var Exemptions = []Exemption{UnreachableChange, LostDisk, ForbiddenFlow, UnavoidableLoss}

// ExemptionCount counts what one exemption removed from the verdicts.
type ExemptionCount struct {
	Flows   int `json:"flows"`
	Packets int `json:"packets"`
}

var exemptionDescriptions = map[Exemption]string{
	UnreachableChange: "lost or delivered by PoPs that had no route to a change",
	LostDisk:          "lost while the only route crossed a member with an empty or stale disk",
	ForbiddenFlow:     "dropped while the configuration or a write in progress forbade the flow",
	UnavoidableLoss:   "lost to injected loss or overload on every remaining route",
}

func (r *Report) buildExemptionTable() table {
	rows := table{{"Exemptions", "Flows", "Packets", "Meaning"}}
	for _, exemption := range Exemptions {
		rows.addRow("%s\t%d\t%d\t%s", exemption, r.Exemptions[exemption].Flows, r.Exemptions[exemption].Packets, exemptionDescriptions[exemption])
	}
	return rows
}
