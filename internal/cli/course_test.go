package cli_test

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestASlowFaultAtTheCommandLine(t *testing.T) {
	sh := newShell(t)
	sh.run("rules,add,--name,Hot,"+hot, "Added")
	a := webtest.Storm(api.Rule{ID: 1, Version: 1}, "s1", 1)[0]
	sh.backend.Put(a)
	sh.run("alerts,course,latest", "It has no onset or end of its own")
	onset, peak := a.Time-3*sample.Minute, a.Time+sample.Minute
	a.Course = &records.Course{
		Curve: records.Curve{
			Onset: onset, Span: sample.Span{From: onset - 1, To: peak + sample.Second}, Step: 4 * sample.Second, Points: []records.Point{{At: peak, Low: 118.5, High: 120.25}},
			Worst: records.TestedValue{Time: peak, Value: 120.25}, Latest: records.TestedValue{Time: peak + sample.Second, Value: 118.5},
		},
		Links: []records.Link{{Reason: records.OfOnset, Time: onset}, {Reason: records.OfOddest, Time: onset, Looked: &records.Looked{Judged: 990}}},
	}
	sh.backend.Put(a)
	id := a.ID().String()
	sh.run("alerts,list", "96.2 °C; worst 120.25 °C, latest 118.5 °C")
	sh.run("alerts,course,"+id, "3m0s before the alert", "left out, since the farm had used up its budget", "990 other sensors of the turbine, and nothing stood out", "steps of 4 s", "118.5 °C")
	sh.run("alerts,course,s1", "error: a course is one alert's")
	sh.run("snapshot,status,"+id, "(limit 95); worst 120.25 °C", "Onset")
	sh.run("export,alerts,-o,-", "worst value", "120.25", "onset: left out")
	sh.run("snapshot,list,--reason,recorded", "There is no linked snapshot")
	sh.run("budget", "200 MB")
	sh.run("budget,50 MB", "50 MB")
	sh.run("budget,1.5", "error: the budget is a whole number")
	sh.run("audit", "to 50 MB a day")
}
