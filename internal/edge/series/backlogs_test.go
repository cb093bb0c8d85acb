package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A feed's watch begins with all that the logs have had lately, and may lose its reader before its first check.
func TestAWatchThatBeginsWithABacklogNamesItOnlyIfItIsUnproved(t *testing.T) {
	shape := Shape{Sensors: 1, Period: 100 * sample.Millisecond}
	for _, liveFor := range []float64{2, 30} {
		w, now := NewFeed(shape, nil, watchBegins).NewWatch(), watchBegins+seconds(60+liveFor)
		for _, m := range append([]sent{{from: 0, to: 30, arrived: 60}, {from: 30, to: 60, arrived: 60}}, live(60, 60+liveFor, 0, 0)...) {
			w.Add(new(m.entry(shape)), nil, now)
		}
		if liveFor > 2 && w.Backlog != "" {
			t.Errorf("before a check, its wait is %+v", w.Wait)
		}
		if w.Check(nil, now, false); w.Backlog.Has(0) != (liveFor == 2) {
			t.Errorf("after %v s live, its wait is %+v", liveFor, w.Wait)
		}
	}
}
