package flow

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// channel is this edge's end of one, which all its readers share. A task's mutex is taken before a channel's.
type channel struct {
	mu      sync.Mutex
	readers []reader

	// The rest is for readers that can rest. tape is nil until there has been a push for one.
	sensors int
	tape    *tape
	survey  stage.Survey
	// ranges has those of all pushes in the readers' longest settling time, by rising time.
	ranges          []spanRange
	settling, reach sample.Time
	// The tape may have these together, in bytes. The second is for long windows, and a third of their size.
	sharedRoom, ownRoom int
}

// reader is one input of one task.
type reader struct {
	task  *task
	input int
	// While it rests, the task's Calm is known to hold for seen.
	rests bool
	seen  stage.Range
}

type spanRange struct {
	sample.Span
	stage.Range
}

func everyValue() stage.Range { return stage.Range{Low: math.Inf(-1), High: math.Inf(1)} }

func (c *channel) add(t *task, input int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readers = append(c.readers, reader{task: t, input: input})
	c.provideFor(t, input)
}

func (c *channel) provideFor(t *task, input int) {
	if t.calm == nil {
		return
	}
	sensors := t.catalog.Kinds[t.inputs[input].Kind].Count
	if sensors > c.sensors && c.tape != nil {
		c.survey = stage.NewSurvey(sensors, c.tape.span.To)
	}
	c.sensors, c.settling, c.reach = max(c.sensors, sensors), max(c.settling, t.settling), max(c.reach, t.reach)
	if room := sensors * stage.TapeBytes(t.reach); t.reach > stage.SharedRefill {
		c.ownRoom += room
	} else {
		c.sharedRoom = min(c.sharedRoom+room, int(stage.SharedTapeBytes(state.Rate(t.catalog, t.farm, t.inputs[input]))))
	}
}

// remove reports whether any reader is left.
func (c *channel) remove(t *task) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readers = slices.DeleteFunc(c.readers, func(r reader) bool { return r.task == t })
	c.settling, c.reach, c.sharedRoom, c.ownRoom = 0, 0, 0, 0
	for _, r := range c.readers {
		c.provideFor(r.task, r.input)
	}
	if c.settling == 0 {
		c.tape, c.ranges = nil, nil
	}
	return len(c.readers) > 0
}

// record takes a push before any task does. It has those roused that can rest no longer.
func (c *channel) record(stretch *series.Stretch, roused *taskSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.settling == 0 || stretch.Span.Empty() {
		return
	}
	isBroken := c.tape == nil || c.tape.span.To != stretch.Span.From
	if isBroken {
		c.tape, c.survey = newTape(stretch.Span.From), stage.NewSurvey(c.sensors, stretch.Span.From)
	}
	values := c.survey.Take(stretch.Runs, stretch.Span.To)
	if isFlawed := c.tape.add(stretch); isFlawed {
		c.survey.Uneven = stretch.Span.To
	}
	c.noteRange(spanRange{stretch.Span, values})
	c.tape.trim(c.reach, c.sharedRoom+c.ownRoom)
	for i := range c.readers {
		r := &c.readers[i]
		if !r.rests || r.seen.Covers(values) && !isBroken {
			continue
		}
		if r.seen = r.seen.Hull(values); isBroken || !r.task.calm.Holds(r.seen) {
			r.seen = everyValue()
			r.task.isRoused.Store(true)
			roused.add(r.task)
		}
	}
}

func (c *channel) noteRange(next spanRange) {
	if n := len(c.ranges); n > 0 && c.ranges[n-1].Span.Hull(next.Span).Len() <= chunkLength {
		last := &c.ranges[n-1]
		last.Span, last.Range = last.Span.Hull(next.Span), last.Range.Hull(next.Range)
		return
	}
	for len(c.ranges) > 0 && c.ranges[0].To < next.From-c.settling-maxLead {
		c.ranges = c.ranges[1:]
	}
	c.ranges = append(c.ranges, next)
}

// rest stops the pushes to an input, if its tape goes on from a cursor, and its task is calm on all of them since some time, and on other values.
func (c *channel) rest(t *task, input int, cursor, since sample.Time, seen stage.Range) (_ place, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.readers, func(r reader) bool { return r.task == t })
	if i < 0 || c.tape == nil || cursor < c.tape.span.From || cursor > c.tape.span.To || since < c.tape.span.To-c.settling-maxLead {
		return place{}, false
	}
	for _, r := range c.ranges {
		if r.To > since {
			seen = seen.Hull(r.Range)
		}
	}
	if !t.uses[input].tests {
		seen = everyValue()
	} else if !t.calm.Holds(seen) {
		return place{}, false
	}
	c.readers[i].rests, c.readers[i].seen = true, seen
	return place{c.tape, c.tape.first, c.tape.first}, true
}

// rouse lets pushes go to a task again. It returns the end of the task's tape, and how far the channel has come.
func (c *channel) rouse(t *task, own *tape) (_ end, head sample.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.readers {
		c.readers[i].rests = c.readers[i].rests && c.readers[i].task != t
	}
	return own.end(), cmp.Or(c.tape, own).span.To
}

func (c *channel) endOf(t *tape) end {
	c.mu.Lock()
	defer c.mu.Unlock()
	return t.end()
}

// glimpse is what a resting task needs to know of a channel.
type glimpse struct {
	head, crowdedOut sample.Time // Its tape's.
	uneven, changed  sample.Time // The survey's.
}

// glance also lets go of a place's chunks up to some time.
func (c *channel) glance(at *place, needed sample.Time) glimpse {
	c.mu.Lock()
	defer c.mu.Unlock()
	at.keepFrom(needed)
	return glimpse{at.tape.span.To, at.tape.crowdedOut, c.survey.Uneven, c.survey.Changed}
}

// awake appends the readers that don't rest.
func (c *channel) awake(list []reader) []reader {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.readers {
		if !c.readers[i].rests {
			list = append(list, c.readers[i])
		}
	}
	return list
}
