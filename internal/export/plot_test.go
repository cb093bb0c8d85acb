package export

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAPlotKeepsPeaksAndBridgesNothing(t *testing.T) {
	const s = sample.Second
	p := &plot{span: sample.Span{To: plotWidth * s}} // A column is a second.
	l := p.newLine("")
	p.addSamples(l, []sample.Point{
		{Time: s, Value: 0}, {Time: s + 1, Value: 10}, {Time: s + 2, Value: 5}, {Time: 2 * s, Value: 5},
		{Time: 3 * s, Value: 99, Quality: sample.Bad}, {Time: 4 * s, Value: 5},
		{Time: 8 * s, Value: 0}, {Time: 9 * s, Value: 0},
	}, sample.Spans{{From: 5 * s, To: 7 * s}})
	const want = "M1 143.2H1V143.2V6.8V75H2V75" + "M4 75l-2-2l4 4l-2-2l2-2l-4 4l2-2H4V75" + "M8 143.2H8V143.2H9V143.2"
	if !p.finish(nil) || l.Path != want || p.YTicks[0] != (tick{143.2, "0"}) || p.YTicks[len(p.YTicks)-1] != (tick{6.8, "10"}) {
		t.Errorf("got %s, with the ticks %v", l.Path, p.YTicks)
	}
}
