package scenario

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// unplayed returns the record and the layout of a small story.
func unplayed(t *testing.T, name string) (*record.Run, *launch.Layout) {
	rec := must.Get(record.New(name, story.Options{Seed: 1, Small: true}))
	layout := must.Get(launch.Prepare(t.TempDir(), fleetOf(rec.Story, launch.Default())))
	t.Cleanup(layout.Release)
	origin := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(origin, origin)
	return rec, layout
}

func TestSurvivorsAreMeasuredAfterTheDeathAndOutsideTheStorm(t *testing.T) {
	rec, layout := unplayed(t, "three-edges")
	rec.Ended = rec.Time(sample.Hour)
	rec.Faults = []record.Fault{{Fault: rec.Story.Faults[0], Nodes: []string{"f1-edge-1"}, From: rec.Time(5 * sample.Second)}}
	var readings []launch.Reading
	var log []sim.Record
	for s := range 60 {
		at := rec.Time(sample.Time(s) * sample.Second)
		for _, edge := range []string{"f1-edge-2", "f1-edge-3"} {
			// Each is idle until the death, then takes half a core, and from 22 s, in the storm, one more.
			readings = append(readings, launch.Reading{At: at, Node: edge, CPU: float64(max(0, s-5))/2 + float64(max(0, s-22)), Written: uint64(3000 * s)})
		}
		log = append(log, sim.Record{Type: sim.Progress, At: at, Samples: int64(1000 * s)})
	}
	rec.Generators = map[string][]sim.Record{"f1-sim-1": log}
	if f := machineFigures(rec, layout, readings); f.SurvivorsShare != 0.25 || f.DiskBytesPerCopy != 3 {
		t.Errorf("the survivors used %v of their cores, and a copy took %v bytes", f.SurvivorsShare, f.DiskBytesPerCopy)
	}
}

func TestFarmsThatReturnAreTimedApartFromThoseThatStayed(t *testing.T) {
	rec, layout := unplayed(t, "many-farms")
	at := func(s sample.Time) time.Time { return rec.Time(s * sample.Second) }
	rec.Faults = []record.Fault{{Fault: story.Fault{Type: story.LinkDown, Farm: 1}, From: at(0), To: at(100)}}
	rec.Health = []record.Health{{At: at(101), Received: map[int]int64{1: 0}}, {At: at(109), Received: map[int]int64{1: 2e6}}} // 4 s of the link.
	alert := func(farm int, fired, complete sample.Time) *record.Alert {
		return &record.Alert{Alert: api.Alert{Farm: farm, Time: api.At(at(fired))}, Class: story.Single, Complete: at(complete)}
	}
	alerts := []*record.Alert{alert(1, 10, 110), alert(1, 90, 121), alert(2, 10, 41)}
	if f := returnFigures(rec, layout, alerts); f != (ReturnFigures{StayedP99: 1, LastRecord: 10, OverFloor: 5.7}) {
		t.Errorf("the figures are %+v", f)
	}
	alerts[0].Complete = time.Time{}
	if f := returnFigures(rec, layout, alerts); f.LastRecord != Never {
		t.Errorf("with a picture that never came, the figures are %+v", f)
	}
}
