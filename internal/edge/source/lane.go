package source

import (
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// settings is what the ledger and tests have told every lane.
type settings struct {
	// noted is the ledger index up to which channels have been told of all that it lists as late. Only runListed sets it.
	noted uint64
	// A channel takes on cutsWant once it has taken in what was listed up to wantedAt.
	cutsWant state.Pins
	wantedAt uint64
	vouched  sample.Time // The ledger's, as of the last second.
	faults   []fault
}

// lane owns the channels of one turbine that start on this edge, which may be none. Placement
// makes those one lane's, unless there are too few edges.
type lane struct {
	*host
	turbine int

	mu sync.Mutex // Guards what follows and the channels, and orders each one's data and markers.
	settings
	table  *route.Table
	byKind []*channel // Nil where another edge has the kind.
	all    []*channel // In that order.
	fed    []*channel // Those that have a feed.
	// No entry that starts beyond unfedServed bears on what was read of a channel without a feed.
	unfedServed sample.Time
	standingBy  standingBy
	ledAt       sample.Time // The last beat at which the edge had a leader.

	lateInput
	stragglers stragglers
	sifted     series.Sifted
	dates      misdated
	waits      waits
	lastHeard  time.Time    // When a gateway last was.
	uncalled   []*log.Entry // Those since the last roll call.
	out        outbox
	lastTape   uint64
}

func (l *lane) lock() { l.mu.Lock() }

// unlock ends a step, and sends what that has pushed.
func (l *lane) unlock() {
	l.flush()
	l.mu.Unlock()
}

func byTurbine(l *lane, turbine int) int { return l.turbine - turbine }

// lane returns nil for a turbine that the farm has never had.
func (s *Stages) lane(turbine int) *lane {
	lanes := *s.lanes.Load()
	if i, found := slices.BinarySearchFunc(lanes, turbine, byTurbine); found {
		return lanes[i]
	}
	return nil
}

// addLane sees to it that a turbine has one. The caller holds s.mu, and there must be a table.
func (s *Stages) addLane(turbine int) {
	lanes := *s.lanes.Load()
	if i, found := slices.BinarySearchFunc(lanes, turbine, byTurbine); !found {
		l := &lane{host: s.host, turbine: turbine, settings: s.settings, table: s.table.Load()}
		l.faults, l.waits.unreported = slices.Clone(l.faults), map[records.Skip]unreportedWait{}
		s.lanes.Store(new(slices.Insert(slices.Clone(lanes), i, l)))
	}
}

// each ranges over the lanes, and holds each one's lock in turn.
func (s *Stages) each(yield func(*lane) bool) {
	for _, l := range *s.lanes.Load() {
		l.lock()
		more := yield(l)
		if l.unlock(); !more {
			return
		}
	}
}

// channel returns a group's, if it starts here. It may have ended by the time that the caller locks it.
func (s *Stages) channel(g sample.Group) *channel {
	l := s.lane(g.Turbine)
	if l == nil {
		return nil
	}
	l.lock()
	defer l.unlock()
	return l.channel(g.Kind)
}

// channels lists those that pass a test under their lanes' locks, by turbine and kind.
func (s *Stages) channels(test func(*channel) bool) (list []*channel) {
	for l := range s.each {
		for _, c := range l.all {
			if test(c) {
				list = append(list, c)
			}
		}
	}
	return list
}

func (l *lane) channel(kind sample.KindID) *channel {
	if int(kind) >= len(l.byKind) {
		return nil
	}
	return l.byKind[kind]
}

// hasEnded reports whether a channel no longer starts here.
func (c *channel) hasEnded() bool { return c.channel(c.group.Kind) != c }

// setTable starts and stops its stages to match a routing.
func (l *lane) setTable(table *route.Table) {
	if l.table.View.Epoch != table.View.Epoch {
		l.forgetBorrowed()
	}
	if l.wasDropped(table.Member) {
		l.waits.forgetDoubts()
		l.waits.isDropped = table.Member.Role != state.Live
	}
	l.stragglers.follow(l.turbine, l.table, table)
	l.table = table
	byKind := make([]*channel, len(table.Catalog.Kinds))
	for _, placed := range table.Lanes[l.turbine] {
		if placed.Primary != l.Self {
			continue
		}
		for kind := range placed.Kinds.All() {
			g, c := sample.Group{Turbine: l.turbine, Kind: kind}, l.channel(kind)
			if c == nil || c.tenure != placed.Tenure || c.shape != table.Shape(g) || c.pastThrough != pastThrough(table, g) {
				c = l.newChannel(g, placed.Tenure)
				l.waits.unread.Forget(kind)
			}
			if c.feed != nil {
				c.feed.EndLull()
			}
			c.readers, byKind[kind] = table.Readers[g], c
		}
	}
	old := l.all
	l.byKind, l.all, l.fed, l.unfedServed = byKind, nil, nil, 0
	for _, c := range byKind {
		if c != nil {
			l.add(c)
		}
	}
	for _, c := range old {
		if c.hasEnded() {
			c.closeTape()
			// It may have gone on after another edge took over. What that one had on time is never listed as late.
			l.recorder.Forget(c.group, sample.Span{To: sample.Forever})
		}
	}
	l.noteStandingBy()
}

func (l *lane) add(c *channel) {
	l.all, l.unfedServed = append(l.all, c), max(l.unfedServed, c.served+c.shape.Closing())
	if c.feed != nil {
		l.fed = append(l.fed, c)
	}
}

// standingBy is the kinds of a turbine of which this edge has had every copy since some time.
type standingBy struct {
	kinds sample.Kinds
	since sample.Time
	as    state.Member
}

func (l *lane) noteStandingBy() {
	next := standingBy{since: sample.Now(), as: l.table.Member}
	for _, placed := range l.table.Lanes[l.turbine] {
		if placed.Standby == l.Self && placed.Primary == placed.Rightful {
			next.kinds = next.kinds.Or(placed.Kinds)
		}
	}
	if before := l.standingBy; next.kinds != "" && next.kinds.Within(before.kinds) && next.as == before.as {
		next.since = before.since
	}
	l.standingBy = next
}
