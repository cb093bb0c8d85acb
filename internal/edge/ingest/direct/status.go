package direct

import (
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Status is one edge's account of its connection to a device.
type Status struct {
	// Live says that messages are coming. Settled says that they have been for long enough to take over with no gap.
	Live, Settled bool `cbor:",omitempty"`
	Writing       bool `cbor:",omitempty"`
	// Kept has the latest spans of the messages that it has on two disks.
	Kept sample.Spans `cbor:",omitempty"`
}

// Cause says in a sentence why a device's samples are missing.
type Cause string

// The causes.
const (
	NotConnected    Cause = "The farm had no connection to the turbine."
	ServerRestarted Cause = "The turbine's OPC UA server restarted."
	MessageMissed   Cause = "A notification from the turbine's OPC UA server was missed, and the server could not publish it again."
	QueueOverflowed Cause = "The queue in the turbine's OPC UA server overflowed."
	PollMissed      Cause = "A Modbus poll was missed: the turbine refused it or answered too slowly, or the edge machine was busy."
)

// Error lets a Protocol end with a Cause. Any other error counts as NotConnected.
func (c Cause) Error() string { return string(c) }

// mostGaps is how many a connection remembers.
const mostGaps = 256

// gaps are the times, by the edge's clock, in which a connection got none of its device's samples, or not all. The last may have no end yet.
type gaps []records.Gap

func (list gaps) open() *records.Gap {
	if n := len(list); n > 0 && list[n-1].Span.To == sample.Forever {
		return &list[n-1]
	}
	return nil
}

func (list *gaps) add(span sample.Span, cause Cause) {
	if n := len(*list); n > 0 && (*list)[n-1].Detail == string(cause) && (*list)[n-1].Span.To >= span.From-sample.Second {
		(*list)[n-1].Span.To = span.To
		return
	}
	*list = append(slices.Delete(*list, 0, max(0, len(*list)+1-mostGaps)), records.Gap{Span: span, Detail: string(cause)})
}

// begin opens a gap, unless one is open.
func (list *gaps) begin(from sample.Time, err error) {
	cause := NotConnected
	errors.As(err, &cause)
	if list.open() == nil {
		list.add(sample.Span{From: from, To: sample.Forever}, cause)
	} else if cause != NotConnected {
		list.open().Detail = string(cause)
	}
}
