// Package rehearse runs a rule that is not in force over a farm's past, and counts what it would have raised.
//
// It reads channels as a task's replay does, one span at a time on one goroutine, and changes nothing.
// The work of one call is bounded beforehand, by the catalogue's rates.
package rehearse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// mostWork is for one call, in samples. Each second of a group counts as groupWork more, for its entries.
	mostWork, groupWork = 40e6, 500
	// mostBytes is what one task may hold.
	mostBytes = 200 << 20
	// stride is how much of each input is read at a time.
	stride = 30 * sample.Second
	// listed is how many of a place's alerts are given one by one.
	listed = 10
)

// ErrTooLarge means that not even a short span of a rule can be tried.
var ErrTooLarge = errors.New("the rule reads too much to be tried on the past")

// tooLarge says what would help. Fewer turbines do only if they are tried together.
func (r *rehearsal) tooLarge(partitions []stage.Partition) error {
	turbines := map[int]bool{}
	for _, g := range r.inputs(partitions) {
		turbines[g.Turbine] = true
	}
	if len(turbines) > 1 {
		return fmt.Errorf(`%w: narrow it with "only turbines", read fewer sensors, or start it as a trial`, ErrTooLarge)
	}
	return fmt.Errorf("%w, even on one turbine: read fewer sensors, or start it as a trial", ErrTooLarge)
}

// Fetch returns a span of a group's channel, or as much of its start as there is.
type Fetch func(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error)

type rehearsal struct {
	*records.Rehearsal
	table *route.Table
	holds *state.Holds
	fetch Fetch
}

// Run tries a rule on one turbine after another, until it has done a call's work.
func Run(ctx context.Context, table *route.Table, holds *state.Holds, fetch Fetch, ask *records.Rehearsal) (*records.Rehearsed, error) {
	if table.Catalog.Version != ask.Catalog {
		return nil, errors.New("the farm has another version of the catalogue: try again in a moment")
	}
	r := rehearsal{ask, table, holds, fetch}
	partitions := map[int][]stage.Partition{}
	var turbines []int
	for _, p := range stage.Partitions(&ask.Condition, table.Catalog, table.Farm) {
		partitions[p.Turbine], turbines = append(partitions[p.Turbine], p), append(turbines, p.Turbine)
	}
	turbines = slices.Compact(turbines)
	if stage.Estimate(&ask.Condition, table.Catalog, table.Farm).Bytes > mostBytes*float64(len(turbines)) {
		return nil, r.tooLarge(partitions[turbines[0]])
	}

	out, left := &records.Rehearsed{}, mostWork
	for _, turbine := range turbines {
		if turbine != 0 && turbine < ask.From {
			continue
		}
		span, work, err := r.affordable(partitions[turbine])
		if err != nil {
			return nil, err
		}
		if work > left && len(out.Places) > 0 {
			out.Next = turbine
			break
		}
		left -= work
		place, err := r.play(ctx, partitions[turbine], span)
		if err != nil {
			return nil, err
		}
		out.Places = append(out.Places, place)
	}
	return out, nil
}

// affordable returns the latest part of the span that one call can try some partitions on, and what that takes.
func (r *rehearsal) affordable(partitions []stage.Partition) (span sample.Span, work float64, err error) {
	var perSecond float64
	for _, g := range r.inputs(partitions) {
		perSecond += groupWork + r.table.Rate(g)*float64(r.table.Catalog.Kinds[g.Kind].Count)
	}
	warmUp := r.Condition.WarmUp()
	longest := sample.Time(mostWork/perSecond)*sample.Second - warmUp
	if longest < stride {
		return span, 0, r.tooLarge(partitions)
	}
	span = sample.Span{From: min(max(r.Span.From, r.Span.To-longest, r.began()), r.Span.To), To: r.Span.To}
	return span, (span.Len() + warmUp).Seconds() * perSecond, nil
}

// inputs lists what some partitions read.
func (r *rehearsal) inputs(partitions []stage.Partition) (groups []sample.Group) {
	for _, p := range partitions {
		groups = append(groups, stage.New(&r.Condition, r.table.Catalog, r.table.Farm, p, r.Span.From).Inputs()...)
	}
	return groups
}

// began returns when the farm first listened.
func (r *rehearsal) began() sample.Time {
	first := sample.Forever
	for _, since := range r.table.Since {
		first = min(first, since)
	}
	return first
}

// player runs one place's tasks.
type player struct {
	*rehearsal
	place   records.RehearsedPlace
	sensors map[input]*presence
	// open has the keys whose episodes began before the span, and had not ended by its start.
	open map[plan.Key]bool
	// recorder is set for a rule that records.
	recorder *stage.Recorder
}

func (r *rehearsal) play(ctx context.Context, partitions []stage.Partition, span sample.Span) (records.RehearsedPlace, error) {
	p := player{rehearsal: r, place: records.RehearsedPlace{Turbine: partitions[0].Turbine, Span: span}, open: map[plan.Key]bool{}, sensors: map[input]*presence{}}
	done := span.From - r.Condition.WarmUp()
	var tasks []*stage.Task
	for _, partition := range partitions {
		task := stage.New(&r.Condition, r.table.Catalog, r.table.Farm, partition, done)
		task.KeepNothing()
		task.InForceAt(r.began())
		task.HearApart()
		inputs := task.Inputs()
		task.WaitOutHolds(func(key plan.Key, due, count sample.Time) sample.Time { return r.holds.Until(inputs, key, due, count) })
		tasks = append(tasks, task)
	}
	if r.Records != nil {
		p.recorder = stage.NewRecorder(r.Records, tasks, done, span.From)
	}
	for done < p.place.Span.To {
		part := sample.Span{From: done, To: min(done+stride, p.place.Span.To)}
		for _, task := range tasks {
			if err := p.read(ctx, task, part); err != nil {
				return p.place, err
			}
		}
		done = min(part.To, p.place.Span.To)
		sched.Do(ctx, func() { p.advance(tasks, done) })
	}
	p.place.Active = len(p.open)
	p.place.Tested = p.place.Alerts+p.place.Active > 0 || p.place.Tested && p.couldHaveHeld()
	p.place.Input = p.inputShare()
	return p.place, nil
}

// read feeds a task a span of each input. A channel that has not got that far ends the rehearsal where it is.
func (p *player) read(ctx context.Context, task *stage.Task, span sample.Span) error {
	for _, g := range task.Inputs() {
		stretch, err := p.fetch(ctx, g, span, task.TestsSilence(), 0)
		if err != nil {
			return fmt.Errorf("read turbine %d's samples: %w", g.Turbine, err)
		}
		if stretch.Span.To < span.To {
			p.place.Span.To = max(p.place.Span.From, min(p.place.Span.To, stretch.Span.To))
		}
		sched.Do(ctx, func() { p.feed(task, g, &stretch) })
	}
	return nil
}

func (p *player) feed(task *stage.Task, g sample.Group, stretch *series.Stretch) {
	for run := range sample.Runs(stretch.Runs) {
		task.Feed(g.Turbine, run)
	}
	heard := stretch.Runs
	if stretch.HeardApart {
		heard = stretch.Heard
	}
	for run := range sample.Runs(heard) {
		task.Hear(g.Turbine, run)
	}
	p.holds.TellWaited(task, g, stretch.Runs, stretch.Span)
	// What the farm has lost, or couldn't hear, is no source's silence.
	deaf := p.table.Deaf.Clip(stretch.Span)
	for _, hole := range stretch.Holes {
		if hole.Reason != records.SourceSilent && hole.Reason != records.SourceDropped {
			deaf = deaf.Add(hole.Span)
		}
	}
	for _, span := range deaf {
		task.Deaf(g, span)
	}
	p.measure(task, g, stretch, deaf.Add(sample.Span{From: stretch.Span.From, To: p.began()}))
}

func (p *player) advance(tasks []*stage.Task, to sample.Time) {
	var events []stage.Event
	if p.recorder != nil {
		events = p.recorder.Advance(to)
	}
	for _, task := range tasks {
		if p.recorder == nil {
			events = task.Advance(to, events)
		}
		p.place.Tested = p.place.Tested || task.Tested()
	}
	var raised []records.WouldRaise
	for _, e := range events {
		switch early := e.Time <= p.place.Span.From; {
		case early && e.Type == stage.Raised:
			p.open[e.Key] = true
		case early && e.Type == stage.Cleared:
			delete(p.open, e.Key)
		case e.Type == stage.Raised && p.place.Span.Has(e.Time):
			raised = append(raised, records.WouldRaise{Key: e.Key, Severity: e.Severity, Time: e.Time, Value: e.Value})
		}
	}
	slices.SortStableFunc(raised, func(a, b records.WouldRaise) int { return cmp.Compare(a.Time, b.Time) })
	p.place.Alerts += len(raised)
	p.place.First = append(p.place.First, raised[:min(len(raised), listed-len(p.place.First))]...)
}
