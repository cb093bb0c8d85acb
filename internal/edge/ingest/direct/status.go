package direct

import (
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Status is one edge's account of its connection to a device.
type Status struct {
	// Live says that messages are coming. Settled says that they have been for long enough to take over with no gap.
	Live, Settled bool `cbor:",omitempty"`
	Writing       bool `cbor:",omitempty"`
	// Behind says that it is live, but that its edge or the farm is short of time. It writes its messages as fast as another could.
	Behind bool `cbor:",omitempty"`
	// Stalled says that messages have stopped, though the connection shows no fault.
	Stalled bool `cbor:",omitempty"`
	// Vouched is when it last vouched for a value, on any connection.
	Vouched sample.Time `cbor:",omitempty"`
	// Vouching says that some values of its share don't go by its connection yet, on two disks.
	Vouching bool `cbor:",omitempty"`
	// Unsettled is when it last wrote of a value that it won't go on with. Whoever writes that sensor must then compare it, and vouch again.
	Unsettled sample.Time `cbor:",omitempty"`
	// Read has the latest spans in which it has missed nothing, and Kept those that it has on two disks. Neither speaks of the Set Unread.
	Read, Kept sample.Spans `cbor:",omitempty"`
	Unread     []byte       `cbor:",omitempty"`
	// Watched has the latest in which it has missed no change, though perhaps polls of periodic sensors. Release 0.6.0 gives none.
	Watched sample.Spans `cbor:",omitempty"`
	// Through is the end of its last message's span.
	Through sample.Time `cbor:",omitempty"`
	// Taken is when its last whole message came, by its edge's clock. Release 0.6.0 gives none.
	Taken sample.Time `cbor:",omitempty"`
	// Secured is how far all that it has read is on two disks, whoever has written it.
	Secured sample.Time `cbor:",omitempty"`
	// Digest is that of the device's sensors, as its catalogue has them. Release 0.4.0 gives none.
	Digest uint32 `cbor:",omitempty"`
	// UnreadBefore has Unread by the digests and places of the last few imports, for edges that have yet to hear of those.
	UnreadBefore map[uint32][]byte `cbor:",omitempty"`
	// Outdated has the edge's connections from before those imports, newest first. The last may have ended.
	Outdated []Status `cbor:",omitempty"`
	// Gaps has its latest, so that any edge can name them in a record.
	Gaps []records.Gap `cbor:",omitempty"`
}

// watched returns the times in which it has missed no change.
func (s *Status) watched() sample.Spans { return s.Read.Union(s.Watched) }

// readBy returns the times in which some connections, between them, have missed no change of a sensor. secured is the part that is on two disks.
func readBy(statuses []Status, sensor int32) (read, secured sample.Spans) {
	for _, s := range statuses {
		if !Set(s.Unread).Has(int(sensor)) {
			own := s.watched().Union(s.Kept)
			read, secured = read.Union(own), secured.Union(own.Clip(sample.Span{To: s.Secured}))
		}
	}
	return read, secured
}

// Cause says in a sentence why a device's samples are missing.
type Cause string

// The causes.
const (
	NotConnected    Cause = state.NotConnected
	NoReader        Cause = "No edge machine was reading the turbine: those that had been were gone, and another had yet to connect."
	ServerRestarted Cause = "The turbine's OPC UA server restarted."
	ServerPaused    Cause = "The turbine's OPC UA server sent nothing, and has not shown that it went on sampling."
	MessageMissed   Cause = "A notification from the turbine's OPC UA server was missed, and the server could not publish it again."
	QueueOverflowed Cause = "The queue in the turbine's OPC UA server overflowed."
	PollMissed      Cause = "A Modbus poll was missed: the turbine refused it or answered too slowly, or the edge machine was busy."
)

// Error lets a Protocol end with a Cause. Any other error counts as NotConnected.
func (c Cause) Error() string { return string(c) }

// mostGaps is how many of one device an edge remembers.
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
	list.learn(records.Gap{Span: span, Detail: string(cause)})
}

// lately returns the gaps that the other edges may not have heard of yet, each as far as it has come.
func (list gaps) lately(now sample.Time) (recent []records.Gap) {
	for _, g := range list[max(0, len(list)-4):] {
		if g.Span.To = min(g.Span.To, now); now-g.Span.To < 10*sample.Second {
			recent = append(recent, g)
		}
	}
	return recent
}

// learn takes a gap from a status, in place of any earlier word of it.
func (list *gaps) learn(g records.Gap) {
	if i := slices.IndexFunc(*list, func(had records.Gap) bool { return had.Span.From == g.Span.From }); i >= 0 {
		(*list)[i] = g
	} else {
		*list = append(slices.Delete(*list, 0, max(0, len(*list)+1-mostGaps)), g)
	}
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
