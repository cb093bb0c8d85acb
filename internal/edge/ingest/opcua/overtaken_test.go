package opcua

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func newFarm(t *testing.T) *ingesttest.Log {
	sensors, layout := "name,unit,hz,on change,node\noil,,1,,i=1\npower,,5,no,i=2", "farm,turbine,address\n1,1,opc.tcp://plc"
	return ingesttest.NewLog(t, must.Get(catalog.Import(nil, strings.NewReader(sensors), strings.NewReader(layout))))
}

// keep has a new process of one edge read a plant into a farm's log, for some time.
func (p *plant) keep(t *testing.T, farm *ingesttest.Log, length time.Duration) {
	table := &route.Table{
		Farm: 1, Self: "a", Catalog: farm.Catalog(), View: state.View{Edges: map[string]state.Member{"a": {}}},
		Lanes: map[int][]route.Lane{1: {{Kinds: sample.KindsOf(0, 1), Primary: "a"}}},
	}
	subscribe := func(ctx context.Context, d *direct.Device, line direct.Line) error {
		sub := &subscription{session: &session{channel: p}, line: line, next: 1, pace: keepAliveCount * publishEvery}
		must.Do(sub.monitor(ctx, d.Sensors))
		return sub.run(ctx)
	}
	readers := direct.New(direct.Options{
		Inputs: farm.OwnField(), Ledger: noLedger{}, FS: vfs.NewMem(), Spool: "/spool",
		Table: func() *route.Table { return table }, Protocols: map[string]direct.Protocol{catalog.OPCUA: subscribe},
	})
	ctx, cancel := context.WithTimeout(t.Context(), length)
	defer cancel()
	readers.Run(ctx)
}

func TestALoneSteadyValueLiesBeforeItsFirstChange(t *testing.T) {
	for _, lag := range []float64{0, 0.4, 0.9, 1.5, 2.5, 6} {
		synctest.Test(t, func(t *testing.T) {
			p, farm, began := &plant{lag: lag}, newFarm(t), sample.Now()
			p.keep(t, farm, 30*time.Second)
			if logged := farm.Redate(1, began); logged > 0 {
				t.Errorf("with a lag of %v s, dating logs %d entries", lag, logged)
			}
			changed, last := sample.At(p.oil.SourceTimestamp), began+sample.Second
			for _, got := range farm.Points(1, 0, 0)[1:] {
				if (got.Value == 120) != (got.Time >= changed) || got.Incarnation == sample.Stepped || got.Time-last >= 2*sample.Second {
					t.Errorf("with a lag of %v s, %+v lies %.1f s after the change, and %.1f s after the last", lag, got, (got.Time - changed).Seconds(), (got.Time - last).Seconds())
				}
				last = got.Time
			}
			if last < changed+20*sample.Second {
				t.Errorf("with a lag of %v s, the samples end %.1f s after the change", lag, (last - changed).Seconds())
			}
		})
	}
}

// The edges that have the made samples may return later than the one that reads.
func TestAChangeThatIsPublishedWhileNoEdgeRunsTakesBackWhatItOvertakes(t *testing.T) {
	for _, away := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			farm := newFarm(t)
			new(plant).keep(t, farm, 7500*time.Millisecond)
			time.Sleep(time.Minute)
			p := &plant{lag: 64, hasChanged: true}
			if away > 0 {
				restarted := sample.Now()
				farm.Away.Store(new(func(e *log.Entry) bool { return e.Arrived < restarted }))
				time.AfterFunc(away, func() { farm.Away.Store(nil) })
			}
			p.keep(t, farm, 5*time.Second)
			changed, before := sample.At(p.oil.SourceTimestamp), 0
			for _, got := range farm.Points(1, 0, 0) {
				if (got.Value == 120) != (got.Time >= changed) {
					t.Errorf("%+v lies %.1f s after the change", got, (got.Time - changed).Seconds())
				} else if got.Value == 60 {
					before++
				}
			}
			if before < 3 {
				t.Errorf("%d samples are left before the change", before)
			}
		})
	}
}

type noLedger struct{}

func (noLedger) Read(look func(*state.State))                { look(new(state.State)) }
func (noLedger) Commit(context.Context, state.Command) error { return nil }
