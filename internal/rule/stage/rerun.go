package stage

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Rerun is Recompute for many alerts of one partition at once. It takes their input a part at a time.
type Rerun struct{ task *Task }

// NewRerun lays out what some keys are calculated from. windows has all their alerts' windows.
func NewRerun(c *plan.Condition, cat *catalog.Catalog, farm int, keys []plan.Key, windows sample.Span, dataFrom sample.Time) *Rerun {
	t := newTask(keyLayout(c, cat, farm, keys...), max(windows.From-c.LookBack(), dataFrom))
	t.Keep(windows.From)
	return &Rerun{t}
}

// FeedAll is Task.FeedAll.
func (r *Rerun) FeedAll(turbine int, runs []byte, span sample.Span) {
	r.task.FeedAll(turbine, runs, span)
}

// Advance works through all input up to a time, which must have been fed.
func (r *Rerun) Advance(to sample.Time) {
	r.task.trim()
	r.task.run(to)
}

// Outputs gives what Recompute would for one step of one of the keys.
func (r *Rerun) Outputs(key plan.Key, step int, window sample.Span) []Stream {
	return r.task.Outputs(key, step, Span(r.task.cond, step, window))
}
