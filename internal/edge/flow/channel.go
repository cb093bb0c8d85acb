package flow

import (
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// maxUnread bounds the pushes that wait for one reader. Its task fetches what was dropped.
const maxUnread = 1024

// channel is this edge's end of one. It does once, as each push comes, the work that its readers share.
// A task's mutex is taken before a channel's.
type channel struct {
	runner *Runner

	mu      sync.Mutex
	head    sample.Time // The end of the last push that was not ahead.
	ahead   *ahead      // Nil unless it is parked.
	readers []*reader
	awake   []*reader // Those that are not asleep.
	// isLulled says that its source stage may be gathering pushes (lull.go).
	isLulled bool
	late     glimpsed

	// The rest is for readers that can rest. tape is nil until there has been a push for one.
	sensors         int
	tape            *tape
	survey          stage.Survey
	gappedAt        sample.Time // The survey's Uneven, but for caveats.
	whole           guard
	gauged          []*guard
	sums            stage.Sums
	settling, reach sample.Time
	// The tape may have these together, in bytes. The second is for long windows.
	sharedRoom, ownRoom int
	// sleptThrough is a time that the task of each reader that is asleep has passed.
	sleptThrough sample.Time
	gatesAsleep  bool // Some of those may go by it for an "only while".
}

// reader is one input of one task. Its channel's mutex guards all that changes.
type reader struct {
	channel *channel
	task    *task
	group   sample.Group
	use

	unread []*series.Stretch
	// wakesAfter says which push has the task work through those.
	wakesAfter sample.Time
	// goesOn says that it gets the pushes that are ahead, in place of parked ones. It has had those up to aheadThrough.
	goesOn       bool
	aheadThrough sample.Time

	// While it rests, calm holds for seen, which covers all that its guard has had.
	guard *guard
	calm  *stage.Calm
	seen  stage.Range
	gauge *guard // The one of its scale, if it has asked for that.

	asleep bool
	// Otherwise, if it rests, it may need the tape after kept. evenThrough is where its last sleep ended.
	place
	evenThrough sample.Time
}

// use is what a task does with one input.
type use struct {
	tests, gates bool
	scale        stage.Scale
	scaleCalm    *stage.Calm // Nil if it has no scale.
}

func (c *channel) add(t *task, input int) *reader {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := &reader{channel: c, task: t, group: t.inputs[input], use: t.uses[input]}
	c.readers, c.awake = append(c.readers, r), append(c.awake, r)
	c.provideFor(t, r.group)
	c.endLull(r.group)
	return r
}

func (c *channel) provideFor(t *task, g sample.Group) {
	if t.calm == nil {
		return
	}
	sensors := t.catalog.Kinds[g.Kind].Count
	if sensors > c.sensors && c.tape != nil {
		c.survey, c.gappedAt = stage.NewSurvey(sensors, c.tape.span.To), c.tape.span.To
	}
	c.sensors, c.settling, c.reach = max(c.sensors, sensors), max(c.settling, t.settling), max(c.reach, t.reach)
	room, most := sensors*stage.TapeBytes(t.reach), int(stage.SharedTapeBytes(sensors, state.Rate(t.catalog, t.farm, g)))
	switch {
	case t.reach > stage.SharedRefill:
		c.ownRoom += room
	case t.reach > stage.LeastTape:
		c.sharedRoom = min(c.sharedRoom+room, most)
	}
}

// remove takes all the readers that leave at once, and reports whether any is left.
func (c *channel) remove(gone map[*reader]bool, g sample.Group) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isGone := func(r *reader) bool { return gone[r] }
	c.readers, c.awake = slices.DeleteFunc(c.readers, isGone), slices.DeleteFunc(c.awake, isGone)
	for r := range gone {
		c.dropGauge(r)
	}
	c.settling, c.reach, c.sharedRoom, c.ownRoom = 0, 0, 0, 0
	for _, r := range c.readers {
		c.provideFor(r.task, g)
	}
	if c.settling == 0 {
		c.tape, c.whole = nil, guard{}
	}
	return len(c.readers) > 0
}

func without[T comparable](list []T, gone T) []T {
	return slices.DeleteFunc(list, func(x T) bool { return x == gone })
}

// record takes a push that is not ahead.
func (c *channel) record(stretch *series.Stretch, isParked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.settling != 0 && !stretch.Span.Empty() {
		c.watch(stretch)
	}
	if c.head = stretch.Span.To; c.ahead != nil {
		c.followParked(isParked)
	}
	if len(c.awake) == 0 {
		return
	}
	shared := new(*stretch)
	for _, r := range c.awake {
		if !r.goesOn {
			r.take(shared)
		}
	}
}

// take needs the channel's mutex held.
func (r *reader) take(stretch *series.Stretch) {
	if len(r.unread) < maxUnread {
		r.unread = append(r.unread, stretch)
	} else {
		r.unread[len(r.unread)-1] = stretch
	}
	if r.goesOn {
		r.aheadThrough = stretch.Span.To
	}
	if stretch.Span.To > r.wakesAfter {
		r.wakesAfter = sample.Forever
		r.channel.runner.schedule(r.task)
	}
}

// watch tapes a push, and rouses or stirs those for whom it is news. That comes before they can have the push.
func (c *channel) watch(stretch *series.Stretch) {
	span := stretch.Span
	if c.tape == nil || c.tape.span.To != span.From {
		c.beginAt(span.From)
	}
	c.check(&c.whole, spanRange{span, c.survey.Take(stretch.Runs, span.To)})
	if len(c.gauged) > 0 {
		c.sums.Take(stretch.Runs, c.sensors)
	}
	for _, g := range c.gauged {
		c.check(g, spanRange{span, g.gauge.Take(&c.sums, span)})
	}
	if c.survey.Uneven == span.To || len(stretch.Holes) > 0 {
		c.gappedAt = span.To
	}
	if isFlawed(stretch) {
		c.survey.Uneven = span.To
	}
	if c.survey.Uneven == span.To || c.survey.Changed == span.To && c.gatesAsleep {
		c.gatesAsleep = false
		c.stirIf(func(r *reader) bool { return r.gates || c.survey.Uneven == span.To })
	}
	c.tape.add(stretch)
	c.trim()
}

// beginAt follows a break in the pushes.
func (c *channel) beginAt(from sample.Time) {
	for _, r := range c.readers {
		if r.guard != nil {
			c.rouse(r)
		}
	}
	for _, g := range c.gauged {
		g.gauge = stage.NewGauge(g.gauge.Scale, from)
	}
	c.tape, c.survey, c.gappedAt = newTape(from), stage.NewSurvey(c.sensors, from), from
}

// trim keeps of the tape what tasks need to fill their windows again, as far as there is room.
func (c *channel) trim() {
	tape, room := c.tape, c.sharedRoom+c.ownRoom+headersRoom
	passed := tape.span.To - restLag
	if c.hasSleepers() {
		passed = min(passed, c.sleptThrough)
	}
	for tape.firstEnds <= passed-c.reach || tape.size > room && tape.firstEnds <= tape.span.To-stage.LeastTape {
		if tape.firstEnds > passed-c.reach {
			tape.crowdedOut = tape.firstEnds
			c.stirIf(func(r *reader) bool { return tape.firstEnds > c.sleptThrough-r.task.reach })
		}
		tape.dropFirst()
	}
}

func (c *channel) hasSleepers() bool { return len(c.awake) < len(c.readers) }

// rouse tells a task that it can rest no longer.
func (c *channel) rouse(r *reader) {
	r.guard = nil
	c.endLull(r.group)
	r.task.isRoused.Store(true)
	c.stir(r)
	c.runner.schedule(r.task)
}

// stir has a reader that is asleep take the pushes from here on.
func (c *channel) stir(r *reader) {
	if !r.asleep {
		return
	}
	r.asleep, r.evenThrough, r.place = false, c.tape.span.To, place{c.tape, c.tape.first}
	c.awake = append(c.awake, r)
	r.task.isStirred.Store(true)
	c.runner.roster.list(r.task)
}

func (c *channel) stirIf(must func(*reader) bool) {
	for i := 0; i < len(c.readers) && c.hasSleepers(); i++ {
		if r := c.readers[i]; r.asleep && must(r) {
			c.stir(r)
		}
	}
}

// collect takes the unread pushes, and leaves an empty list for the next.
func (r *reader) collect(empty []*series.Stretch) []*series.Stretch {
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	unread := r.unread
	r.unread = empty
	return unread
}

// wakeAfter has the task scheduled once the channel has passed some time.
func (r *reader) wakeAfter(at sample.Time) {
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	if r.wakesAfter = at; slices.ContainsFunc(r.unread, func(s *series.Stretch) bool { return s.Span.To > at }) {
		r.channel.runner.schedule(r.task)
	}
}

func (r *reader) pushedThrough() sample.Time {
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	return max(r.channel.head, r.aheadThrough)
}
