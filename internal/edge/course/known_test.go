//go:build known

package course

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md.

func TestKnownAGapOfOneMemberOfAGroupIsUnread(t *testing.T) {
	withRig(t, "group by turbine | alert if above 30", 101*second, hill, func(r *rig) {
		r.alert.Key = plan.Key{Turbine: 1}
		d := newDraft(1, &r.alert, r.was, r.job.cond)
		d.plan(r.t0 + 700*second)
		d.account(d.todo[0]) // Its other members had values throughout.
		gap := r.span(590*second, 620*second)
		d.noteHole(sample.Group{Turbine: 1, Kind: r.job.cond.Read[0].Kind}, series.Hole{Span: gap, Reason: records.SourceSilent, Some: true})
		if read, _ := d.finish(d.span.To, 0); !read.Curve.Unread.Meets(gap) {
			r.Errorf("the worst value has no caveat")
		}
	})
}
