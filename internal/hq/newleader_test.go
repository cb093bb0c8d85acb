package hq_test

import (
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// BenchmarkNewLeader has the leader die as 20 lone windows end, while 130 more are open and a storm has had only its causes.
// It times the last of the 20 verdicts from that death. Run it with -benchtime 3x.
func BenchmarkNewLeader(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(hq.GCPercent))
	var times []time.Duration
	for b.Loop() {
		r, f := benchRig(b, 3)
		raiseStormWithItsCauses(r, f, sample.Now()-sample.Minute)
		rule := r.rule("read generator winding temps | alert if above 170 | snapshot only gearbox temps, transformer temps, nacelle temp, slip ring temp, brake temp, yaw error, cable twist")
		dies := sample.Now() + 6*sample.Second
		var ending []*assemble.Scope
		var before, ends []records.Up
		for i := range 150 {
			scope := r.alert(rule, 1, 1+i%90, dies-30*sample.Second+sample.Time(max(0, i-19))*sample.Second/5)
			_, run := r.causes(scope)
			scope.Alert.Standing, scope.Alert.Value = records.Confirmed, run.Value(run.RowsThrough(scope.Alert.Time)-1, 0)
			before = append(before, records.Up{Alerts: []records.Alert{*scope.Alert}})
			for from := dies - 61*sample.Second; i < 90 && from < dies-sample.Second; from += 10 * sample.Second {
				if span := scope.Window.Clip(sample.Span{From: from, To: from + 10*sample.Second}); !span.Empty() {
					before = append(before, records.Up{Pieces: r.pieces(scope, 1, span)})
				}
			}
			if i < 20 {
				ending, ends = append(ending, scope), append(ends, records.Up{Pieces: r.pieces(scope, 1, after(dies-sample.Second))})
			}
		}
		f.sendAll(before)
		leader, _ := r.roles()
		if sample.Now() > dies {
			b.Fatal("this computer is too slow to have it ready in time")
		}
		time.Sleep(time.Duration(dies - sample.Now()))
		r.powerOff(leader)
		closing := time.Duration(sample.Now() - dies)
		times = append(times, closing+f.finish(ending, ends...))
	}
	b.Log(times)
	reportTimes(b, "verdicts", times)
}

func raiseStormWithItsCauses(r *rig, f *farm, at sample.Time) {
	rule := r.rule("read grid voltages, converter module voltages | critical if below 620 V | snapshot only everything from whole farm")
	var ups []records.Up
	for some := range slices.Chunk(stormAlerts(r, rule, 1, at), 2000) {
		ups = append(ups, records.Up{Alerts: some})
	}
	for turbine := 1; turbine <= 90; turbine++ {
		for _, read := range rule.Plan.Read {
			place := assemble.Place{Farm: 1, Group: sample.Group{Turbine: turbine, Kind: read.Kind}}
			ups = append(ups, records.Up{Pieces: []records.Piece{snapshottest.Whole(r.cat, place, sample.Span{From: at - 31*sample.Second, To: at + sample.Second})}})
		}
	}
	f.sendAll(ups)
}
