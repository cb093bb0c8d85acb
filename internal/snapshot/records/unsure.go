package records

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Why a report-on-change value may be out of date, as Caveat.Unsure gives it.
const (
	GatewayPaused  Reason = "gateway_paused"
	SourceQuiet    Reason = "source_quiet"
	OrderUnknown   Reason = "order_unknown"
	WillDisputed   Reason = "will_disputed"
	FarmRestarted  Reason = "farm_restarted"
	EdgeCrashed    Reason = "edge_crashed"
	ConnectionLost Reason = "connection_lost"
	MessageUnread  Reason = "message_unread"
	ServerPaused   Reason = "server_paused"
	GatewayChanged Reason = "gateway_changed"
	// NoSignOfLife is only in the coverage of a rule that tests for silence.
	NoSignOfLife Reason = "no_sign_of_life"
)

// Why samples of any sensor may have been misread. Such a caveat has no Since.
const (
	QualityUnknown   Reason = "quality_unknown"
	AliasUnconfirmed Reason = "alias_unconfirmed"
	MayBeReplay      Reason = "may_be_replay"
)

// IsGuess reports whether it is one of those.
func (r Reason) IsGuess() bool {
	return r == QualityUnknown || r == AliasUnconfirmed || r == MayBeReplay
}

// UnsureSince returns Since, or else the start of the span.
func (c *Caveat) UnsureSince() sample.Time { return cmp.Or(c.Since, c.Span.From) }

var unsureWords = map[Reason]string{
	QualityUnknown:   "Its quality was the number 0, which is good in OPC UA and bad in OPC Classic, and the gateway had not shown which it speaks.",
	AliasUnconfirmed: "It came by a Sparkplug alias after a lost message, which may have been a birth that gave the alias to another sensor.",
	MayBeReplay:      "It was retained, had no time, and came as a bridge connected, so it may be an old message that the broker sent again.",
	GatewayPaused:    "The gateway's samples have a gap, in which a change may have been dropped.",
	SourceQuiet:      "The OPC UA server has sent nothing, and has no heartbeat to show whether it is alive.",
	OrderUnknown:     "The times and the arrivals of the latest changes don't show which was the last.",
	WillDisputed:     "It is the will of one connection, and the gateway may have gone on with another.",
	FarmRestarted:    "All edges had restarted, and headquarters had yet to confirm that their disks were not old copies.",
	EdgeCrashed:      "The farm's only edge had stopped without warning, and no second disk shows whether it kept the last changes that it took.",
	ConnectionLost:   "The gateway's connection ended with no goodbye, and nothing shows that the value held after its last message.",
	MessageUnread:    "A message of the gateway was cut short or could not be read, and may have had a change.",
	ServerPaused:     "The OPC UA server sent nothing, and nothing shows whether it went on sampling.",
	GatewayChanged:   "Its gateway stopped just as one with another name began, which may be the same under new credentials.",
	NoSignOfLife:     "Its gateway sends no periodic samples, heartbeat or will, so the sensor never counts as silent.",
}

// UnsureWords says in a sentence why a value may be out of date.
func UnsureWords(why Reason) string { return unsureWords[why] }

// UnsureInput lists the turbines that a rule watches with values of a kind that may be out of date.
type UnsureInput struct {
	Kind     sample.KindID
	Why      Reason
	Since    sample.Time // The earliest.
	Turbines []int
}

// UnsureInputs are in order, with one for each kind and reason.
type UnsureInputs []UnsureInput

// Add may change its receiver.
func (list UnsureInputs) Add(more ...UnsureInput) UnsureInputs {
	for _, in := range more {
		i, have := slices.BinarySearchFunc(list, in, func(a, b UnsureInput) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Why, b.Why)) })
		if !have {
			list = slices.Insert(list, i, in)
			continue
		}
		list[i].Since = min(list[i].Since, in.Since)
		list[i].Turbines = slices.Compact(slices.Sorted(slices.Values(slices.Concat(list[i].Turbines, in.Turbines))))
	}
	return list
}
