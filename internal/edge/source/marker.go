package source

import (
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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

// SetUnsealed tells the source stages of the alerts for which they owe markers to tasks.
func (s *Stages) SetUnsealed(farm *state.State) {
	s.mu.Lock()
	table := s.table
	s.mu.Unlock()
	if table == nil {
		return
	}
	owed, byWatch := map[sample.Group][]mark{}, map[int]*ways{}
	for id, edition := range farm.Unsealed {
		alert := farm.Alerts[id]
		if byWatch[alert.Watch] == nil {
			byWatch[alert.Watch] = waysOf(farm, table, alert.Watch)
		}
		m := Mark{Alert: id, Slot: alert.Slot, Watch: alert.Watch, Key: alert.Key, Time: alert.Time, DataFrom: alert.DataFrom, Edition: edition}
		_, cat := farm.RuleOf(alert.Watch)
		causes := farm.CausesOf(alert)
		for _, g := range causes.Groups(cat) {
			if table.LaneOf(g).Primary == s.Self {
				owed[g] = append(owed[g], byWatch[alert.Watch].marks(m, g, table)...)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.channels(func(c *channel) bool { return len(c.marks) > 0 || owed[c.group] != nil }) {
		c.owe(owed[c.group])
		s.markPassed(c)
	}
}

// owe replaces a channel's marks, and remembers what it has sent of those that stay.
func (c *channel) owe(marks []mark) {
	type debt struct {
		alert records.AlertID
		to    reader
	}
	had := make(map[debt]mark, len(c.marks))
	for _, m := range c.marks {
		had[debt{m.Alert, m.to}] = m
	}
	for i := range marks {
		if old := had[debt{marks[i].Alert, marks[i].to}]; old.Mark == marks[i].Mark {
			marks[i] = old
		}
	}
	c.marks = marks
}

// markPassed sends the marks that are due, right behind the channel's data.
func (s *Stages) markPassed(c *channel) {
	if len(c.marks) == 0 {
		return
	}
	frontier := c.frontier(sample.Now())
	var due map[reader][]Mark
	for i := range c.marks {
		m := &c.marks[i]
		closes := frontier >= plan.Window(m.Time).To
		// The opening marker goes on once the stage has recorded its own window so far.
		opens := !m.opened && c.reading == 0 && c.marked.Covers(sample.Span{From: m.Time - 1, To: m.Time})
		if m.closed || !opens && !closes || s.seen < m.Edition {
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
		s.emitMarker(c, func() {
			if to.edge == s.Self {
				s.reader.Marker(marker)
				return
			}
			s.Mesh.SendRecord(to.edge, mesh.SourceMarker, marker)
		})
	}
}

// repeatMarkers sends the closing markers again whose seals the ledger still lacks.
func (s *Stages) repeatMarkers() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.channels(func(c *channel) bool { return len(c.marks) > 0 && !s.stalled(c) }) {
		for i := range c.marks {
			c.marks[i].closed = false
		}
		s.markPassed(c)
	}
}
