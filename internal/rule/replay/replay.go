// Package replay runs rules over saved samples with the engine's own stages, and
// gives the alerts that they would have raised. Memory does not grow with the input, but for the ten-minute values of rules on trends.
package replay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Source is saved samples of one farm, in rising time.
type Source interface {
	Describe() Description
	// Select names the only groups that are needed. It is called once, before Next.
	Select([]sample.Group)
	// Next returns the next stretch, which is valid until the next call, or io.EOF.
	Next() (*Stretch, error)
	// Locate returns the last row at or before an instant in the latest stretch, and
	// its line. Both are zero if the source has no rows.
	Locate(sample.Time) (row, line int)
}

// Description is what a source holds.
type Description struct {
	Catalog  *catalog.Catalog
	Farm     int
	Start    sample.Time // No sample is earlier.
	Absolute bool        // Times count from the Unix epoch.
	// OfFleet says that the turbines are the fleet's own. They are named even if there is one, and a rule means what it does there.
	OfFleet bool
}

// Stretch is all of a source after the stretch before, up to Through. Its runs may reach further.
type Stretch struct {
	Through sample.Time
	Runs    []Run
	Skips   []records.Skip // What the source lacks, though a sensor may have sent it.
	// Restated counts the samples of Runs that the source has added.
	Restated int
}

// Run is a run with its turbine.
type Run struct {
	Turbine int
	sample.Run
}

// Event is a change to an episode of one rule.
type Event struct {
	stage.Event
	Rule      int // Index into the plans.
	Row, Line int
}

// Summary is what a replay has read and found so far.
type Summary struct {
	Span    sample.Span
	Samples int64 // Of the sensors that the rules read.
	Alerts  int
	// Recordings is what the rules that record would have saved. Their events are a Raised for each.
	Recordings int
	// Untested says why, for each rule whose tests never saw a value. It is set at the end.
	Untested map[int]string
}

type task struct {
	*stage.Task
	rule int
	// recorder runs all the tasks of a rule that records. The first of those has it.
	recorder *stage.Recorder
	records  bool
}

// Play runs plans, which must suit the source's catalogue, over all of the source.
// After each stretch it calls found with the new events, by rising time.
func Play(ctx context.Context, source Source, plans []*plan.Plan, found func([]Event, Summary) error) (Summary, error) {
	d, slow := source.Describe(), trendsOf(source, plans)
	finish := func(sum Summary, err error) (Summary, error) {
		var events []Event
		if err == nil {
			events, err = slow.judge(&sum)
		}
		if err == nil && len(events) > 0 {
			err = found(events, sum)
		}
		return sum, err
	}
	if file, ok := source.(*scadaSource); ok {
		return finish(file.fill(slow))
	}
	var tasks []task
	readers := map[sample.Group][]*stage.Task{}
	for rule, p := range plans {
		var own []*stage.Task
		for _, part := range stage.Partitions(&p.Condition, d.Catalog, d.Farm) {
			t := stage.New(&p.Condition, d.Catalog, d.Farm, part, d.Start-1)
			t.KeepNothing()
			tasks, own = append(tasks, task{Task: t, rule: rule, records: p.Records != nil}), append(own, t)
			for _, g := range t.Inputs() {
				readers[g] = append(readers[g], t)
			}
		}
		if p.Records != nil && own != nil {
			tasks[len(tasks)-len(own)].recorder = stage.NewRecorder(p.Records, own, d.Start-1, d.Start-1)
		}
	}
	source.Select(slices.AppendSeq(slices.Collect(maps.Keys(readers)), maps.Keys(slow.groups)))

	sum := Summary{Span: sample.Span{From: d.Start, To: d.Start}}
	through := d.Start - 1
	for ctx.Err() == nil {
		s, err := source.Next()
		end := errors.Is(err, io.EOF)
		switch {
		case end: // Go on to the next tick, so that every step sees the last row.
			s = &Stretch{Through: sum.Span.To + (plan.Tick-sum.Span.To%plan.Tick)%plan.Tick}
		case err != nil:
			return sum, err
		default:
			sum.Span.To = s.Through
		}
		for i := range s.Runs {
			sum.Samples += int64(s.Runs[i].Count * s.Runs[i].Sensors)
		}
		sum.Samples -= int64(s.Restated)
		for _, skip := range s.Skips {
			for _, t := range readers[skip.Group] {
				t.Skip(skip)
			}
		}
		for i := range s.Runs {
			r := &s.Runs[i]
			slow.feed(r, source)
			for _, t := range readers[sample.Group{Turbine: r.Turbine, Kind: r.Kind}] {
				t.Feed(r.Turbine, &r.Run)
			}
		}
		for through < s.Through { // A day at a time, so that a sparse recording can be interrupted.
			through = min(s.Through, through+24*sample.Hour)
			if err := found(advance(tasks, through, source, &sum), sum); err != nil {
				return sum, err
			}
			if ctx.Err() != nil {
				return sum, ctx.Err()
			}
		}
		if end {
			sum.Untested = untested(tasks, len(plans))
			return finish(sum, nil)
		}
	}
	return sum, ctx.Err()
}

func advance(tasks []task, to sample.Time, source Source, sum *Summary) []Event {
	var out []Event
	for _, t := range tasks {
		var events []stage.Event
		if t.recorder != nil {
			events = t.recorder.Advance(to)
			sum.Recordings += len(events)
		} else if !t.records {
			events = t.Advance(to, nil)
		}
		for _, e := range events {
			row, line := source.Locate(e.Time)
			out = append(out, Event{e, t.rule, row, line})
			if e.Type == stage.Raised && !t.records {
				sum.Alerts++
			}
		}
	}
	slices.SortStableFunc(out, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	return out
}

func untested(tasks []task, rules int) map[int]string {
	out, reasons := map[int]string{}, map[int][]string{}
	for rule := range rules {
		out[rule] = "it watches none of these turbines"
	}
	for _, t := range tasks {
		if t.Tested() {
			delete(out, t.rule)
		}
		_, blind := t.Coverage()
		reasons[t.rule] = slices.AppendSeq(reasons[t.rule], maps.Keys(blind))
	}
	for rule := range out {
		if list := reasons[rule]; len(list) > 0 {
			slices.Sort(list)
			out[rule] = strings.Join(slices.Compact(list), "; ")
		}
	}
	return out
}
