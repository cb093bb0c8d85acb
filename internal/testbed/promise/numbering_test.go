package promise

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestOnlyAGroupThatIsWhollyAwaitedNeedsNoWordOfItsNumbers(t *testing.T) {
	window := sample.Span{From: sample.Hour, To: sample.Hour + sample.Minute}
	for _, try := range []struct {
		lacks      sample.Time
		sensors    int
		isOpen     bool
		violations int
	}{{sample.Minute, 6, true, 0}, {sample.Second, 6, true, 1}, {sample.Minute, 5, true, 1}, {sample.Minute, 6, false, 1}} {
		c := must.Get(newChecker(must.Get(record.New("site", story.Options{Seed: 1, Small: true}))))
		g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == "generator winding temp" })}
		later := newDownload(api.Manifest{})
		later.whole[g] = sample.Spans{window}
		lacking := api.Span{After: api.Time(window.From), Through: api.Time(window.From + try.lacks)}
		var p api.Picture
		p.Missing = []api.Missing{{Stream: g.stream(0), Count: try.sensors, Span: lacking, Open: try.isOpen}}
		if c.checkNumbering("it", &p, map[group]sample.Spans{g: {window}}, later); len(c.violations) != try.violations {
			t.Errorf("%+v: %v", try, c.violations)
		}
	}
}
