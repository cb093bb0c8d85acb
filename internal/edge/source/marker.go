package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// mostRepeated is about how many marks an edge sends again in a second, however many it owes.
	mostRepeated = 8192
	// MostWaiting bounds the marks that wait in one queue. Closing ones that are dropped come again.
	MostWaiting = 1 << 20
	// markBytes is about the size of an encoded Mark.
	markBytes = 64
)

// Marker goes down a group's channel to the stages that read it. It carries every cut that is due.
// Markers are safe to repeat and to lose: closing ones are sent again until the ledger has the seals.
type Marker struct {
	Group sample.Group
	Marks []Mark
	// ForPrefix says that it is for the group's prefix stages, and not for tasks.
	ForPrefix bool `cbor:",omitempty"`
}

// Mark is one alert's part of a marker. It is all that a stage is told of the cut.
type Mark struct {
	_        struct{} `cbor:",toarray"`
	Alert    records.AlertID
	Slot     state.Slot
	Watch    int
	Key      plan.Key
	Time     sample.Time
	DataFrom sample.Time
	// Edition is the ledger index whose late samples the stage must have taken in.
	Edition uint64
	// Closes says that the channel has brought all of the alert's window.
	Closes bool
	// Prefix is set if the rule's first steps are sealed by prefix stages.
	Prefix stage.PrefixID
}

// mark is a Mark that a channel owes to an edge, and how much of that it has sent.
type mark struct {
	Mark
	to             reader
	opened, closed bool
}

// reader is the tasks of an edge, or its prefix stages.
type reader struct {
	edge   string
	prefix bool
}

// markPassed sends the marks that are due, right behind the channel's data.
func (c *channel) markPassed() {
	if len(c.marks) == 0 {
		return
	}
	frontier := c.frontier(sample.Now())
	var due map[reader][]Mark
	for i := range c.marks {
		m := &c.marks[i]
		closes := frontier >= plan.Window(m.Time).To
		// The opening marker goes on once the stage has recorded its own window so far.
		opens := !m.opened && c.hasRecorded(m.Time)
		if m.closed || !opens && !closes || c.takenIn() < m.Edition {
			continue
		}
		m.opened, m.closed = true, closes
		sent := m.Mark
		sent.Closes = closes
		if due == nil {
			due = map[reader][]Mark{}
		}
		due[m.to] = append(due[m.to], sent)
	}
	for to, marks := range due {
		marker := Marker{Group: c.group, Marks: marks, ForPrefix: to.prefix}
		c.emitMarker(func() {
			c.flush()
			if to.edge == c.Self {
				c.reader.Marker(marker)
				return
			}
			c.Mesh.SendRecord(to.edge, mesh.SourceMarker, marker)
		})
	}
}

// repeatMarkers sends closing markers again whose seals the ledger still lacks. If there are many, they take turns.
// An alert's turn follows from its id and the clock, so it comes on all its channels together.
func (s *Stages) repeatMarkers() {
	owed := 0
	channels := s.channels(func(c *channel) bool {
		if len(c.marks) == 0 || c.stalled() {
			return false
		}
		owed += len(c.marks)
		return true
	})
	// With powers of two, the turns of edges that owe more fall on turns of those that owe less.
	turns := 1
	for owed > turns*mostRepeated {
		turns *= 2
	}
	second := uint64(sample.Now() / sample.Second)
	for _, c := range channels {
		c.lock()
		for i := range c.marks {
			if m := &c.marks[i]; (uint64(m.Alert)+second)%uint64(turns) == 0 {
				m.closed = false
			}
		}
		if !c.hasEnded() {
			c.markPassed()
		}
		c.unlock()
	}
}

// receiveMarker leaves the decoding to runReceiving, since samples follow on the same connection.
// A marker may fall further behind its channel's data, but never gets ahead.
func (s *Stages) receiveMarker(_ string, body []byte) { s.received.Put(body, 1+len(body)/markBytes) }

func (s *Stages) runReceiving(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.received.Wake:
		}
		for _, body := range s.received.Take() {
			var m Marker
			if records.Unmarshal(body, &m) == nil {
				s.reader.Marker(m)
			}
		}
	}
}
