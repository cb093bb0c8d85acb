package hq_test

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
	"github.com/windsnap/windsnap/internal/web/access"
)

// importDays gives each of the last days one row.
func (r *rig) importDays(days int) {
	var values []trend.Value
	for day := range trend.Period(days) {
		values = append(values, trend.Value{Group: sample.Group{Turbine: 1}, Period: trend.PeriodOf(sample.Now()) - (day+1)*trend.Day, Stat: trend.Stat{Count: 1, Imported: true}})
	}
	must.Get(r.any().ImportTrends(r.Context(), 1, values))
}

// servesTrends reports whether a machine answers, and fails if that is with another number of rows.
func (r *rig) servesTrends(m *machine, want int) bool {
	r.Helper()
	rows := 0
	err := m.ReadTrends(r.Context(), store.Query{Farm: 1, To: trend.PeriodOf(sample.Now()), Step: 1}, func(*trend.Row) error { rows++; return nil })
	if err == nil && rows != want {
		r.Fatalf("%s serves %d rows of %d", m.name, rows, want)
	}
	return err == nil
}

// withSlowNewDisk returns a machine that is ready, and will take minutes to copy some days of trends.
func (r *rig) withSlowNewDisk(days int) *machine {
	r.importDays(days)
	m := r.machines[2]
	r.powerOff(m)
	m.disk = memdisk.New()
	m.disk.Slow(100 * time.Millisecond)
	r.boot(m)
	r.settle()
	return m
}

func TestNoMachineLeavesWhileAnotherCopiesItsTrends(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		m := r.withSlowNewDisk(300)
		r.refused(m.Retire(r.Context(), "hq0", false), "hq2 is still copying trends")
		r.refused(m.MayReplace(r.Context(), 0, "hq0", &access.State{}, false), "only copy of some trends")
		if said := r.problems(); !strings.Contains(said, "still copying trends") {
			r.Errorf("health says %q", said)
		}
		r.await("the trends", 10*time.Minute, func() bool { return r.servesTrends(m, 300) })
		r.check(m.Retire(r.Context(), "hq0", false))
	})
}

func TestANewMachineServesNoPartOfTheTrendsAsTheWhole(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		m := r.withSlowNewDisk(300)
		for _, other := range r.machines[:2] {
			time.Sleep(2 * time.Second)
			r.powerOff(other)
			r.boot(other)
			r.settle()
			time.Sleep(35 * time.Second)
		}
		r.await("the trends", 10*time.Minute, func() bool { return r.servesTrends(m, 300) })
	})
}

func TestAMachineThatMissedAnImportServesNoTrendsWithoutIt(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		m := r.machines[2]
		r.await("the first round", time.Minute, func() bool { return r.servesTrends(m, 0) })
		m.disk.SetFree(900 << 20)
		r.importDays(3)
		time.Sleep(time.Minute)
		r.servesTrends(m, 3)
		m.disk.SetFree(100 << 30)
		r.await("the trends", time.Minute, func() bool { return r.servesTrends(m, 3) })
	})
}
