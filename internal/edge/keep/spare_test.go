package keep_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Its new holders were not given what other edges took at that time, so it must not vouch for that.
func TestASpareThatIsOfferedAgainIsMarkedAsACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		five := []string{"a", "b", "c", "d", "e"}
		f := &farm{t: t, world: memnet.New(1), machines: map[string]*edgetest.Machine{}, Ledger: edgetest.NewLedger(6, five...)}
		for _, edge := range five {
			f.machines[edge] = edgetest.NewMachine(t, f.world, edge, vfs.NewCrashableMem())
			f.machines[edge].Commit = f.Commit
			f.machines[edge].Start(t, five)
		}
		f.route(five...)
		time.Sleep(time.Second)

		now := sample.Now()
		s := &sent{Entry: log.Entry{
			Turbine: 1, Form: log.Field, Arrived: now, Span: sample.Span{From: now - 1, To: now}, Kinds: sample.KindsOf(edgetest.NacelleTemp),
			Data: log.AppendSection(nil, edgetest.NacelleTemp, series.AppendReadings(nil, []series.Reading{{Time: now, Mode: series.Timed}})),
		}}
		if err := f.machines["e"].Keeper.Keep(t.Context(), s.Entry, func() { s.acks.Add(1) }); err != nil {
			t.Fatal(err)
		}
		wantHolders := func(copied bool) (holders []string) {
			time.Sleep(5 * time.Second)
			for edge, m := range f.machines {
				for _, e := range m.Log.Read(s.query()).Entries {
					holders = append(holders, edge)
					if e.Copied != copied {
						t.Errorf("%s has it with Copied %t", edge, e.Copied)
					}
				}
			}
			if len(holders) != 2 || s.acks.Load() != 1 {
				t.Fatalf("it has %d acknowledgements and is on %v", s.acks.Load(), holders)
			}
			return holders
		}
		for _, edge := range wantHolders(false) {
			f.powerOff(edge)
			f.Evict(edge)
		}
		for edge := range f.machines {
			f.route(edge)
		}
		wantHolders(true)
	})
}
