package state

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Package course follows the faults that don't fit in their alerts' windows. The ledger keeps what that finds, and the day's budget.

const (
	day = 24 * sample.Hour
	// courseBytes and pointBytes are about what a course takes of the link.
	courseBytes, pointBytes = 150, 20
	// A look at 1,000 sensors takes half a second of a processor. With no bound, a busy farm spent a tenth of its time on them.
	mostLooks, looksIn = 12, 5 * sample.Minute
	// lookBytes is less than any snapshot that a look would ask for.
	lookBytes = 20_000
	// mostStale bounds a course's list of late spans.
	mostStale = 8
)

// Follow is a command about courses.
type Follow struct {
	Open    []records.AlertID `cbor:",omitempty"`
	Curves  []ReadCurve       `cbor:",omitempty"`
	Links   []Linking         `cbor:",omitempty"`
	Sent    []SentCourse      `cbor:",omitempty"`
	Records []Record          `cbor:",omitempty"`
	// Lost has the alerts of which headquarters has lost some word.
	Lost []records.AlertID `cbor:",omitempty"`
}

// ReadCurve is an alert's curve, as an edge has read it.
type ReadCurve struct {
	Alert records.AlertID
	After sample.Time // The Following.ReadAt of the curve that it carries on.
	Seen  uint64      // It has all that is late up to this ledger index.
	Curve records.Curve
	Away  sample.Spans `cbor:",omitempty"`
}

// Linking asks for one linked snapshot, for some alerts.
type Linking struct {
	Request records.Alert
	For     []Dated // Each with its own moment of interest.
	// These are as in records.Link. A look whose Request names no Sensors takes no snapshot.
	Looked  *records.Looked `cbor:",omitempty"`
	Crowded bool            `cbor:",omitempty"`
}

// SentCourse says that headquarters has acknowledged one revision of a course.
type SentCourse struct {
	_     struct{} `cbor:",toarray"`
	Alert records.AlertID
	Rev   sample.Time
}

// Following is what only the farm needs of a course. Its slices are replaced, never changed.
type Following struct {
	// OpenedAt is zero unless it is to have a curve. ReadAt is when that was last committed, and is zero until then.
	OpenedAt, ReadAt sample.Time
	// Reads is the input that its curve may rest on.
	Reads sample.Span
	// Stale is what has come late of that, and Away what was on edges that were away.
	Stale  []Stale      `cbor:",omitempty"`
	Away   sample.Spans `cbor:",omitempty"`
	Unsent bool         `cbor:",omitempty"`
}

// Stale is a span that was listed as late, at a ledger index.
type Stale struct {
	_     struct{} `cbor:",toarray"`
	Index uint64
	Span  sample.Span
}

// Spending is the daily budget, and how much of it has been used on one day of UTC.
type Spending struct {
	Budget *int64      `cbor:",omitempty"` // Nil means records.DefaultBudget.
	Day    sample.Time `cbor:",omitempty"`
	Bytes  int64       `cbor:",omitempty"`
	// Looks has the times of the last at turbines' other sensors.
	Looks []sample.Time `cbor:",omitempty"`
}

// hasRoom reports whether the day's budget has room for some bytes. Looks and recordings get only its first half, so that a rule which chatters costs no slow fault its onset.
func (s *Spending) hasRoom(bytes int64, isRoutine bool, now sample.Time) bool {
	budget := *cmp.Or(s.Budget, new(int64(records.DefaultBudget)))
	if isRoutine {
		budget /= 2
	}
	if now/day*day == s.Day {
		bytes += s.Bytes
	}
	return bytes <= budget
}

// spend charges some bytes to the day's budget, if that has room for them.
func (a *applier) spend(bytes int64, isRoutine bool) bool {
	s := &a.Spending
	if !s.hasRoom(bytes, isRoutine, a.now) {
		return false
	}
	if today := a.now / day * day; today != s.Day {
		s.Day, s.Bytes = today, 0
	}
	s.Bytes += bytes
	return true
}

// RoomToLook reports whether the day's budget has room for a look at a turbine, and whether the farm has just had too many.
func (s *State) RoomToLook(now sample.Time) (hasRoom, isCrowded bool) {
	looks := s.Spending.Looks
	return s.Spending.hasRoom(lookBytes, true, now), len(looks) == mostLooks && sample.Span{From: now - looksIn, To: now}.Has(looks[0])
}

// TaskAt returns the task that follows an alert's episode at some time, or nil.
func (s *State) TaskAt(alert *Alert, at sample.Time) *Task { return s.Tasks[s.slotAt(alert, at)] }

// keepCourses applies the parts of a command that are about those.
func (a *applier) keepCourses(c *Command) {
	if c.Follows || c.TurnBack && a.FollowsFrom != 0 {
		a.FollowsFrom = min(cmp.Or(a.FollowsFrom, a.now), a.now)
	}
	if c.Budget != nil {
		a.Spending.Budget = c.Budget
	}
	for _, id := range c.Unsaved {
		a.unsendCourse(id)
	}
	if c.Follow != nil {
		a.follow(c.Follow)
	}
}

func (a *applier) follow(f *Follow) {
	for _, id := range f.Open {
		a.openCourse(id)
	}
	for i := range f.Curves {
		a.takeCurve(&f.Curves[i])
	}
	for i := range f.Links {
		a.link(&f.Links[i])
	}
	for i := range f.Records {
		a.record(&f.Records[i])
	}
	for _, sent := range f.Sent {
		a.sentCourse(sent)
	}
	for _, id := range f.Lost {
		if a.unsendCourse(id) {
			a.revise(id, func(*Alert) {}) // A course goes only once headquarters has its alert.
		}
	}
}

func (a *applier) openCourse(id records.AlertID) {
	f, alert := a.Following[id], a.Alerts[id]
	if f.OpenedAt != 0 || alert == nil || a.Rules[alert.Watch] == nil {
		return
	}
	f.OpenedAt, f.Reads = a.now, sample.Span{From: alert.Time - a.Rules[alert.Watch].Plan.WarmUp(), To: sample.Forever}
	a.setFollowing(id, f)
}

func (a *applier) setFollowing(id records.AlertID, f Following) {
	if a.Following == nil {
		a.Following = map[records.AlertID]Following{}
	}
	a.Following[id] = f
}

func (a *applier) takeCurve(read *ReadCurve) {
	f := a.Following[read.Alert]
	if f.OpenedAt == 0 || f.ReadAt != read.After {
		return
	}
	cleared := a.Alerts[read.Alert].Cleared
	isFirst, isLast := f.ReadAt == 0, cleared != 0 && read.Curve.Span.To >= cleared
	f.Stale = slices.DeleteFunc(slices.Clone(f.Stale), func(s Stale) bool { return s.Index <= read.Seen })
	if unwatched := (sample.Span{From: f.Reads.To, To: read.Curve.Span.To}); !unwatched.Empty() && a.LateAt > read.Seen { // Its end has been taken back.
		f.Stale = append(f.Stale, Stale{Index: a.LateAt, Span: unwatched})
	}
	f.ReadAt, f.Away, f.Reads.To = max(a.now, 1), read.Away, sample.Forever
	if f.ReadAt == read.After {
		f.ReadAt++
	}
	if isLast {
		f.Reads.To = cleared
	}
	a.Following[read.Alert] = f
	if have := a.Alerts[read.Alert].Course; have != nil && string(records.Marshal(&have.Curve)) == string(records.Marshal(&read.Curve)) {
		return
	}
	a.changeCourse(read.Alert, func(c *records.Course) { c.Curve = read.Curve })
	if a.spend(courseBytes+pointBytes*int64(len(read.Curve.Points)), false) || isFirst || isLast {
		a.unsendCourse(read.Alert)
	}
}

func (a *applier) changeCourse(id records.AlertID, change func(*records.Course)) {
	a.update(id, func(alert *Alert) {
		alert.Course = new(*cmp.Or(alert.Course, &records.Course{Alert: id}))
		alert.Course.Rev = max(alert.Course.Rev+1, a.now)
		change(alert.Course)
	})
}

// unsendCourse notes that headquarters lacks an alert's course, and reports whether it has one.
func (a *applier) unsendCourse(id records.AlertID) bool {
	if alert := a.Alerts[id]; alert == nil || alert.Course == nil {
		return false
	}
	f := a.Following[id]
	f.Unsent = true
	a.setFollowing(id, f)
	return true
}

func (a *applier) sentCourse(sent SentCourse) {
	f, alert := a.Following[sent.Alert], a.Alerts[sent.Alert]
	if !f.Unsent || alert.Course.Rev != sent.Rev {
		return
	}
	f.Unsent = false
	if a.Following[sent.Alert] = f; f.OpenedAt == 0 { // Each late span goes through them all.
		delete(a.Following, sent.Alert)
	}
	if alert.Cleared != 0 { // A headquarters that has been restored compares only this. An active alert has a revision to come.
		a.revise(sent.Alert, func(*Alert) {})
	}
}

// link takes a linked snapshot, if the day's budget has room for it, and tells its alerts either way.
func (a *applier) link(l *Linking) {
	asked, id := l.Request.ByHand, l.Request.ID()
	members := slices.DeleteFunc(slices.Clone(l.For), func(member Dated) bool {
		alert := a.Alerts[member.ID]
		if alert == nil {
			return true
		}
		have := alert.Course.Link(asked.Reason)
		return have != nil && have.Time == member.Time
	})
	if len(members) == 0 || a.Catalogs[asked.Catalog] == nil {
		return
	}
	isLook := asked.Reason == records.OfOddest
	if l.Looked != nil {
		looks := append(slices.Clone(a.Spending.Looks), a.now)
		a.Spending.Looks = looks[max(0, len(looks)-mostLooks):]
	}
	if isLook && len(asked.Sensors) == 0 || !a.takeLinked(&l.Request, isLook) {
		id = 0
	}
	for _, member := range members {
		a.changeCourse(member.ID, func(c *records.Course) {
			others := slices.DeleteFunc(slices.Clone(c.Links), func(have records.Link) bool { return have.Reason == asked.Reason })
			c.Links = append(others, records.Link{Reason: asked.Reason, Time: member.Time, To: id, Looked: l.Looked, Crowded: l.Crowded})
		})
		a.unsendCourse(member.ID)
	}
}

// takeLinked takes a linked snapshot if the day's budget has room for it, and reports whether the farm has it now.
func (a *applier) takeLinked(request *records.Alert, isRoutine bool) bool {
	asked := request.ByHand
	if a.Alerts[request.ID()] == nil && a.spend(cut.Weigh(a.Catalogs[asked.Catalog], asked.Parts)*lang.LinkBitsPerSample/8, isRoutine) {
		a.takeByHand(*request)
	}
	return a.Alerts[request.ID()] != nil
}

// outdateCourses has the curves read again that may rest on some late spans. A storm has thousands, and a backlog's report hundreds.
func (a *applier) outdateCourses(listed []Late) {
	if len(listed) == 0 || len(a.Following) == 0 {
		return
	}
	var all sample.Span
	byTurbine := map[int][]Late{}
	for _, late := range listed {
		all, byTurbine[late.Turbine] = all.Hull(late.Span), append(byTurbine[late.Turbine], late)
	}
	type input struct {
		kinds        sample.Kinds
		usesStations bool
	}
	inputs := map[int]input{} // By watch.
	for id, f := range a.Following {
		if f.Reads.Clip(all).Empty() {
			continue
		}
		alert := a.Alerts[id]
		in, isKnown := inputs[alert.Watch]
		if !isKnown {
			p := &a.Rules[alert.Watch].Plan
			in = input{sample.KindsOf(p.InputKinds(plan.Key{}, len(p.Steps))...), p.UsesStations()}
			inputs[alert.Watch] = in
		}
		kinds, bearing := in.kinds, listed
		if alert.Slot.Turbine != 0 && !in.usesStations {
			bearing = byTurbine[alert.Slot.Turbine]
		}
		for i := range bearing {
			if late := &bearing[i]; !f.Reads.Clip(late.Span).Empty() && kinds.Meets(late.Kinds) {
				f.Stale = withStale(f.Stale, Stale{Index: a.Index, Span: late.Span})
				a.Following[id] = f
			}
		}
	}
}

func withStale(list []Stale, next Stale) []Stale {
	if n := len(list); n >= mostStale {
		next.Span, list = next.Span.Hull(list[n-1].Span), list[:n-1]
	}
	return append(slices.Clip(list), next)
}

// owesCourse reports whether an alert that has cleared has a course which is still to be finished, or sent.
func (s *State) owesCourse(id records.AlertID) bool {
	f, isOpen := s.Following[id]
	alert := s.Alerts[id]
	return isOpen && (f.Unsent || f.Reads.To == sample.Forever && alert.Standing != records.Withdrawn && alert.Cleared > s.Now-keptFor)
}
