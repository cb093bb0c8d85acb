package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestTimesAreByClassAndAPartialIsInfinite(t *testing.T) {
	rec, layout := unplayed(t, "busy")
	model, err := rec.Model()
	if err != nil {
		t.Fatal(err)
	}
	rec.Rules = []record.Rule{{Rule: api.Rule{ID: 1}, Class: story.Single}, {Rule: api.Rule{ID: 2}, Class: story.WholeFarm}}
	sent := model.Turbine(1, 1).BatchEnd(sample.At(rec.Origin)).UTC()
	trigger := sent.Add(-70 * time.Millisecond)
	see := func(n, rule, farm int, state string, at time.Time) {
		a := api.Alert{ID: fmt.Sprint(n), Farm: 1, Key: api.Key{Turbine: 1}, Rule: rule, Time: api.At(trigger), State: state, Snapshot: fmt.Sprint(n)}
		rec.Feed = append(rec.Feed, record.Sighting{Farm: farm, At: at, Event: api.Event{Alert: a}})
	}
	for n := 1; n <= 200; n++ {
		wait := time.Duration(n) * time.Millisecond
		see(n, 1, 1, api.Collecting, sent.Add(wait))
		see(n, 1, 0, api.Complete, trigger.Add(30*time.Second+10*wait))
		see(n, 1, 0, api.Complete, trigger.Add(time.Hour))
	}
	see(0, 2, 0, api.Partial, trigger.Add(31*time.Second))

	f, err := (&Run{Record: rec, Layout: layout}).Figures()
	if err != nil {
		t.Fatal(err)
	}
	if f.PictureP50 != 1 || f.PictureP99 != 1.98 || f.PictureMax != 2 || f.LatencyP99 != 0.198 || f.LatencyMax != 0.2 {
		t.Errorf("the singles' times are %+v", f.Times)
	}
	if c := f.Classes[story.WholeFarm]; c.PictureMax != Never || c.CompleteShare != 0 || f.CompleteShare != 200.0/201 {
		t.Errorf("the partial's figures are %+v", c)
	}
}

func TestACounterSurvivesARestart(t *testing.T) {
	c := counter{{0, 0}, {10, 100}, {20, 5}, {30, 25}}
	if got := c.during(sample.Span{From: 5, To: 25}); got != 60 {
		t.Errorf("rose by %v, want 50 before the restart and 10 after", got)
	}
}

func TestOverlappingPartsCountOnce(t *testing.T) {
	s, err := story.New("demo", story.Options{})
	if err != nil {
		t.Fatal(err)
	}
	cat := s.Catalog()
	cat.Farms[0].Turbines[0].Hz = 10
	part := func(from, to time.Duration) api.Part {
		return api.Part{Farm: 1, Turbines: []int{1}, Kinds: []int{0}, Span: api.Span{After: api.Time(from * time.Second), Through: api.Time(to * time.Second)}}
	}
	if got := samplesByFarm(cat, []api.Part{part(0, 60), part(30, 90)})[1]; got != 90*10*6 {
		t.Errorf("%v samples, want 90 s of six sensors at 10 Hz", got)
	}
}

func TestAPartCountsOnlyTheKindsThatATurbineHas(t *testing.T) {
	cat := sim.Shape{Turbines: []int{1}, Sensors: sim.Dense}.Catalog()
	part := api.Part{Farm: 1, Turbines: []int{1}, Span: api.Span{Through: api.Time(time.Second)}}
	for id, kind := range cat.Kinds {
		if kind.Name == "power" {
			part.Kinds = append(part.Kinds, id)
		}
	}
	if got := samplesByFarm(cat, []api.Part{part})[1]; got != 50 {
		t.Errorf("%v samples, want a second of one sensor at 50 Hz", got)
	}
}

func TestARunUntilLoneSaysWhatItLeftOpen(t *testing.T) {
	for _, untilLone := range []bool{false, true} {
		rec, layout := unplayed(t, "busy")
		rec.UntilLone = untilLone
		rec.Rules = []record.Rule{{Rule: api.Rule{ID: 1}, Class: story.WholeFarm}}
		for i, state := range []string{api.Complete, api.Partial, api.Collecting} {
			a := api.Alert{ID: fmt.Sprint(i), Farm: 1, Rule: 1, Time: api.At(rec.Origin), State: state}
			rec.Feed = append(rec.Feed, record.Sighting{At: rec.Origin, Event: api.Event{Alert: a}})
		}
		f := must.Get((&Run{Record: rec, Layout: layout}).figuresOf(nil))
		for asJSON, want := range map[bool]string{false: "--until-lone, this run left 2 pictures open", true: `"until_lone":true,"pictures_left_open":2`} {
			var out strings.Builder
			if err := f.Write(&out, asJSON); err != nil || strings.Contains(out.String(), want) != untilLone {
				t.Errorf("with UntilLone %v, the figures are %s (%v)", untilLone, &out, err)
			}
		}
	}
}
