package flow

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// After a restart, a backlog lands behind the new frontiers, so no push shows which of thousands of waiting catch-ups will alert.
// But a task runs where the sensors that it tests are logged, and a look at the values costs far less than a fetch.

// Glimpse takes an entry that this edge has logged. If it is late, and its values lie outside the limits of
// some tasks that are to read that channel's past, those go first. It waits for none of them.
// Otherwise their reviews may let more gather (trickle.go).
func (r *Runner) Glimpse(e *log.Entry) {
	if e.Arrived-e.Span.To <= records.OnTime || e.Flags&(log.Carry|log.Void) != 0 {
		return
	}
	var tasks []*task
	channels := *r.channels.Load()
	for kind, section := range e.Sections() {
		g := sample.Group{Turbine: e.Turbine, Kind: kind}
		c := channels[channelID{Group: g}]
		if tasks = r.passes.guardedOn(g, tasks[:0]); c == nil || len(tasks) == 0 && !c.mayGather() {
			continue
		}
		values := valuesIn(e.Form, section)
		c.noteLate(e.Span, values)
		for _, t := range tasks {
			if !t.calm.Holds(values) && !t.isGlimpsed.Swap(true) {
				r.schedule(t)
			}
		}
	}
}

// guardedOn appends the tasks of those of a channel's riders that have one.
func (all *passes) guardedOn(g sample.Group, tasks []*task) []*task {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.byChannel[channelID{Group: g}]; p != nil {
		for _, one := range p.riders {
			if one.guarded != nil {
				tasks = append(tasks, one.guarded)
			}
		}
	}
	return tasks
}

// valuesIn returns the range of the known values in one section of an entry.
func valuesIn(form log.Form, section []byte) stage.Range {
	values := stage.NoValues()
	if form == log.Batch {
		for run := range sample.Runs(section) {
			values = values.Hull(stage.ValuesOf(run))
		}
		return values
	}
	for reading := range series.Readings(log.SectionBody(section)) {
		if reading.IsSample() {
			values = values.With(reading.Value, reading.Quality)
		}
	}
	return values
}
