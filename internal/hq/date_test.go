package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// witnessDate has a farm tell the time.
func (r *rig) witnessDate() {
	r.settle()
	r.connected(1).send(records.Up{Status: &records.Status{At: sample.Now()}})
}

func TestALoneMachineDeletesNothingByADateThatNoFarmHasReached(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, fresh := r.connected(1), r.alert(r.rule(oilRule), 1, 1, sample.Now())
		fresh.Alert.Cleared = sample.Now()
		f.send(records.Up{Alerts: []records.Alert{*fresh.Alert}, Pieces: r.pieces(fresh, 1, always)})
		f.awaitVerdict(fresh, records.Complete, 1, promptly)
		r.check(r.any().SetPolicy(r.Context(), model.Policy{Version: 1, RetentionDays: 30}))
		r.powerOff(r.machines...)
		trueTime := sample.Now()
		time.Sleep(40 * 24 * time.Hour)
		r.boot(r.machines[0])
		time.Sleep(2 * time.Minute)
		r.connected(1).send(records.Up{Status: &records.Status{At: trueTime + 2*sample.Minute}})
		time.Sleep(2 * time.Minute)
		if r.served(r.picture(r.any(), fresh, 1)) == 0 {
			r.Error("the snapshot has no sample")
		}
	})
}

func TestRetentionGoesByTheDateThatMostMachinesHaveReached(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		const wrong = 40 * 24 * sample.Hour
		time.Sleep(time.Second) // No heartbeat is due.
		for _, c := range [][3]sample.Time{{-wrong, -wrong, -wrong}, {-wrong, 0, 0}, {wrong, 0, 0}, {wrong, wrong, 0}} {
			now := sample.Now()
			got := must.Get(r.machines[0].DateAfterReports(r.Context(), map[string]sample.Time{"hq1": now + c[0], "hq2": now + c[1]}))
			if time.Duration(got-now-c[2]).Abs() > time.Second {
				r.Errorf("with the others' clocks off by %v, it goes by %v", c[:2], got.UTC())
			}
		}
	})
}
