package records

// Why a report-on-change value may be out of date, as Caveat.Unsure gives it.
const (
	GatewayPaused Reason = "gateway_paused"
	SourceQuiet   Reason = "source_quiet"
	OrderUnknown  Reason = "order_unknown"
	WillDisputed  Reason = "will_disputed"
	FarmRestarted Reason = "farm_restarted"
)

var unsureWords = map[Reason]string{
	GatewayPaused: "its gateway's samples have a gap, in which a change may have been dropped",
	SourceQuiet:   "its OPC UA server sends nothing, and has no heartbeat to show whether it is alive",
	OrderUnknown:  "it has had changes whose times and arrivals don't show which was the last",
	WillDisputed:  "it is the will of one connection, and the gateway may have gone on with another",
	FarmRestarted: "all edges have restarted, and headquarters has yet to confirm that their disks are not old copies",
}

// UnsureWords says why a value may be out of date, as a clause.
func UnsureWords(why Reason) string { return unsureWords[why] }
