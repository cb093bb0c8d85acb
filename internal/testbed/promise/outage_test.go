package promise

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestBeforeAnOutageOnlyWhatWasUnansweredMayBeASilence(t *testing.T) {
	rec := must.Get(record.New("backlog", story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Minute))
	c := must.Get(newChecker(rec))
	g := group{1, 1, slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == "nacelle temp" })}
	cut := c.scripted(g, sim.Outage)[0].From
	for _, try := range []struct {
		unanswered, listed sample.Time // Before the cut.
		isOpen, isTrue     bool
	}{
		{5 * second, 5 * second, true, true},
		{5 * second, 6 * second, true, false},
		{5 * second, 5 * second, false, false},
		{200 * sample.Millisecond, 900 * sample.Millisecond, true, false},
	} {
		progress := sim.GatewayProgress{Turbine: 1, Gateway: c.gatewayOf(g).number, Acknowledged: (cut - try.unanswered).UTC()}
		rec.Generators = map[string][]sim.Record{"f1-sim-1": {{Farm: 1, At: (cut + second).UTC(), Gateways: []sim.GatewayProgress{progress}}}}
		m := api.Missing{Stream: g.stream(0), Count: 1, Reason: "source_silent", Open: try.isOpen}
		m.After, m.Through = api.Time(cut-try.listed), api.Time(cut+second)
		revised := &alert{picture: &api.Picture{Alert: api.Alert{Revision: 2}}}
		if c.reasonHolds(revised, &api.Picture{}, &m) != try.isTrue {
			t.Errorf("it misjudges %+v", try)
		}
	}
}

func TestADeadGatewaysSilenceIsExactUnlessTheFarmWasBehindThen(t *testing.T) {
	death := 1000 * second
	for _, try := range []struct{ after, lag, want sample.Time }{
		{second, second / 2, 0},
		{3 * second, 3 * second, 4 * second},
		{20 * second, 6 * second, 0},
		{-second, 6 * second, 0},
	} {
		c := checker{rec: &record.Run{
			Script:     []sim.Event{{Type: sim.Death, Farm: 1, Turbine: 1, At: death}},
			Generators: map[string][]sim.Record{"f1-sim-1": {{Farm: 1, At: (death + try.after).UTC(), Lag: try.lag.Seconds()}}},
		}}
		if own, other := c.lagAtStops(partition{farm: 1, turbine: 1}), c.lagAtStops(partition{farm: 1, turbine: 2}); own != try.want || other != 0 {
			t.Errorf("%+v gives %v, and %v on another turbine", try, own, other)
		}
	}
}
