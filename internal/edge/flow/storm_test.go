package flow

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// storm is an edge that has only a sealer, and so has kept no outputs. It counts that sealer's work.
type storm struct {
	*farm
	sealer *sealer
	marks  []source.Mark
	// notedUnderLock counts the alerts that it took in while it held the ledger's lock.
	fetches, notedUnderLock atomic.Int64
}

// sealStorm gives a sealer the closing markers of many alerts, at 50 to 53 s.
func sealStorm(t *testing.T, check func(s *storm)) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.runUntil(85)
		alert, s := f.alerts()[0], &storm{farm: f}
		for i := range 1200 {
			at := f.at(50 + sample.Time(i%4))
			s.marks = append(s.marks, source.Mark{Alert: records.AlertID(i), Slot: alert.Slot, Watch: alert.Watch, Time: at, DataFrom: alert.DataFrom, Closes: true})
		}
		ctx, cancel := context.WithCancel(f.t.Context())
		runner := NewRunner(ctx, "a", s)
		defer runner.Wait()
		defer cancel()
		s.sealer = runner.sealer
		s.mark()
		runner.work.Go(s.sealer.run)
		synctest.Wait()
		check(s)
	})
}

func (s *storm) mark() {
	s.sealer.see([]source.Marker{{Group: nacelle(1), Marks: s.marks}, {Group: nacelle(2), Marks: s.marks}})
}

func (s *storm) Read(read func(*state.State)) {
	before := len(s.sealer.alerts)
	s.farm.Read(read)
	s.notedUnderLock.Add(int64(len(s.sealer.alerts) - before))
}

func (s *storm) Fetch(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error) {
	s.fetches.Add(1)
	return s.farm.Fetch(ctx, g, span, heard, seen)
}

// entries returns the seals of each ledger entry that the sealer would now fill.
func (s *storm) entries() (entries [][]state.Seals) {
	for seals := s.sealer.take(); len(seals) > 0; seals = s.sealer.take() {
		entries = append(entries, seals)
	}
	return entries
}

func TestMarkersAreTakenInWithoutTheLedgersLock(t *testing.T) {
	sealStorm(t, func(s *storm) {
		if noted := s.notedUnderLock.Load(); noted > 0 || len(s.sealer.alerts) != len(s.marks) {
			s.t.Errorf("it has %d alerts, and took %d in under the lock", len(s.sealer.alerts), noted)
		}
	})
}

func TestAStormsSealsGoOnceAndInSmallEntries(t *testing.T) {
	sealStorm(t, func(s *storm) {
		s.runUntil(87)
		s.mark() // The ledger has been too slow to take any.
		synctest.Wait()
		total := 0
		for _, seals := range s.entries() {
			total += len(seals)
			if len(seals) > 500 {
				s.t.Errorf("an entry has %d alerts' seals", len(seals))
			}
		}
		if total != len(s.marks) {
			s.t.Errorf("it sends %d seals for %d alerts", total, len(s.marks))
		}
	})
}

func TestAStormReadsItsCausesOnce(t *testing.T) {
	sealStorm(t, func(s *storm) {
		if got := s.fetches.Load(); got != 2 {
			s.t.Errorf("it made %d fetches of two channels", got)
		}
		want := map[sample.Time]uint64{}
		s.farm.Read(func(farm *state.State) {
			s.mu.Lock()
			defer s.mu.Unlock()
			read := func(g sample.Group) []byte { return s.stretch(g.Turbine, s.span(0, 85)).Runs }
			for _, m := range s.marks[:4] {
				rule, cat := farm.RuleOf(m.Watch)
				want[m.Time] = stage.Sum(stage.Recompute(&rule.Plan.Condition, cat, 1, m.Key, plan.Window(m.Time), m.DataFrom, read, nil)[0])
			}
		})
		right := 0
		for _, seals := range s.entries() {
			for _, one := range seals {
				if one.Seals[0].Sum == want[s.marks[one.Alert].Time] {
					right++
				}
			}
		}
		if right != len(s.marks) {
			s.t.Errorf("%d of %d alerts have the sum that headquarters would work out", right, len(s.marks))
		}
	})
}
