//go:build known

package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md.
func TestKnownAnAlertThatWasRaisedAcrossManyLostSpans(t *testing.T) {
	story(t, hot, func(f *farm) {
		lost := func(from, to sample.Time) series.Hole {
			return series.Hole{Span: f.span(from, to), Reason: records.CopiesLost}
		}
		stillLost := []series.Hole{lost(26, 27), lost(28, 29), lost(30, 31), lost(32, 33)}
		f.heatUp(1, 40, 1000)
		f.lack(1, append(stillLost, lost(35, 45))...)
		f.runUntil(60)
		f.lack(1, stillLost...)
		f.list(1, 35, 45)
		f.runUntil(120)
		f.want(life{confirmed}, life{confirmed, withdrawn})
	})
}
