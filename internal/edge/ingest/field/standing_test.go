package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// blackout loses all but the ledger, and returns where the gateway's unacknowledged samples begin.
func (s *site) blackout(d time.Duration) (next sample.Time) {
	next = sample.Now()/(100*ms)*100*ms + 100*ms
	s.Lose(-1)
	s.SetHome("")
	time.Sleep(d)
	s.SetHome("edge-2")
	return next
}

// backlog sends the periodic samples from a time up to now, with some readings among them, and goes on for 3 s.
func (s *site) backlog(from sample.Time, among ...reading) {
	for t := from; t <= sample.Now(); t += 100 * ms {
		readings := []reading{at(oil, t, 60), at(pressure, t, 3)}
		for len(among) > 0 && among[0].Time <= t {
			readings, among = append(readings, among[0]), among[1:]
		}
		s.keep(readings...)
	}
	s.steady(3 * time.Second)
}

// inletValues returns the values that the farm shows in turn.
func (s *site) inletValues() (values []float64) {
	for _, p := range s.Points(1, inlet, 0) {
		values = append(values, p.Value)
	}
	return slices.Compact(values)
}

// lostAt reports whether the ledger says that the farm had lost the inlet's value at a time.
func (s *site) lostAt(t sample.Time) bool {
	page, err := s.Ledger.Page(s.Context(), 1)
	if err != nil {
		s.Fatal(err)
	}
	piece := records.Piece{Group: sample.Group{Turbine: 1, Kind: inlet}, Span: sample.Span{From: t - 1, To: t}}
	book := field.Book{1: page}
	book.Explain(&piece)
	return len(piece.Gaps) > 0
}

func TestAValueOutlastsABlackout(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 5))
		s.steady(time.Minute)
		changed := sample.Now() + ms
		s.keep(at(inlet, changed-1000, 4), at(inlet, changed, 5))
		next := s.blackout(20 * time.Second)
		s.backlog(next, at(inlet, next+10*second, 6))
		rows := s.Points(1, inlet, 0)
		if !slices.Equal(s.inletValues(), []float64{5, 6}) || rows[0].Time != next || rows[0].Time-rows[0].Offset != changed || rows[0].Quality != sample.Restated {
			s.Errorf("got %+v", rows)
		}
		if s.lostAt(next + second) {
			s.Error("the ledger calls it lost")
		}
	})
}

func TestAGatewaysOwnLossMayHideAChange(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(3 * time.Second)
		s.blackout(5 * time.Second)
		s.steady(10 * time.Second)
		unknown := sample.Now()
		s.SetHome("edge-1")
		s.steady(3 * time.Second)
		if values := s.inletValues(); values != nil || !s.lostAt(sample.Now()) {
			s.Errorf("got %v", values)
		}
		s.keep(at(inlet, sample.Now(), 5))
		s.steady(3 * time.Second)
		if !s.lostAt(unknown) || s.lostAt(sample.Now()) {
			s.Error("the ledger doesn't say when the value was lost")
		}
	})
}

func TestAChangeWaitsForTheLedgerUntilItsPageIsOutOfDate(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(3 * time.Second)
		s.Ledger.NoQuorum.Store(true)
		s.steady(time.Second)
		s.keep(at(inlet, sample.Now(), 4))
		next, change := s.sealed()+100*ms, at(inlet, sample.Now()+1, 5)
		if _, err := s.try(s.Context(), change); err == nil {
			s.Fatal("a change was acknowledged that a blackout would undo")
		}
		s.backlog(next)
		s.keep(change)
		if values := s.inletValues(); !slices.Equal(values, []float64{4, 5}) {
			s.Errorf("the rules got %v", values)
		}
		next = s.blackout(time.Second)
		s.Ledger.NoQuorum.Store(false)
		if s.backlog(next); s.inletValues() != nil {
			s.Errorf("the value changed to 5, and the farm has %v", s.inletValues())
		}
	})
}

func TestANewHomeAcknowledgesNoResendThatTheLedgerLacks(t *testing.T) {
	for _, stored := range []bool{true, false} {
		withSite(t, func(s *site) {
			s.keep(at(inlet, sample.Now(), 4))
			s.steady(3 * time.Second)
			s.Ledger.NoQuorum.Store(!stored)
			change := at(inlet, sample.Now(), 5)
			_, _ = s.try(s.Context(), change)
			s.steady(200 * time.Millisecond)
			s.Ledger.NoQuorum.Store(true)
			s.SetHome("edge-2")
			if _, err := s.try(s.Context(), change); (err == nil) != stored {
				s.Errorf("stored is %t, and the resend got %v", stored, err)
			}
		})
	}
}

func TestAValueComesBackWithTheQuorum(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(3 * time.Second)
		s.Ledger.NoQuorum.Store(true)
		s.backlog(s.blackout(time.Second))
		s.SetHome("edge-1")
		s.steady(10 * time.Second)
		s.Ledger.NoQuorum.Store(false)
		back := sample.Now()
		s.steady(3 * time.Second)
		if rows := s.Points(1, inlet, 0); !slices.Equal(s.inletValues(), []float64{4}) || rows[0].Time > back+second {
			s.Errorf("got %+v", rows)
		}
		if !s.lostAt(back-5*second) || s.lostAt(sample.Now()) {
			s.Error("the ledger doesn't say when the value was lost")
		}
	})
}

func TestADoubtedValueIsNotRestored(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(3 * time.Second)
		s.keep(reading{inlet, field.Reading{Mode: field.Doubt, Time: sample.Forever}})
		if s.backlog(s.blackout(time.Second)); s.inletValues() != nil || s.lostAt(sample.Now()) {
			s.Errorf("got %v", s.inletValues())
		}
	})
}

func TestChatterCostsTheLedgerLittle(t *testing.T) {
	for _, still := range []time.Duration{0, 3 * time.Second} {
		withSite(t, func(s *site) {
			every(time.Minute, func(now sample.Time, n int) { s.keep(at(oil, now, 60), at(inlet, now, float64(n))) })
			if stores := s.Ledger.Stores.Load(); stores > 100 {
				s.Errorf("600 changes in a minute were stored %d times", stores)
			}
			s.steady(still)
			s.backlog(s.blackout(time.Second))
			if values, settled := s.inletValues(), still > 0; settled && !slices.Equal(values, []float64{599}) || !settled && (values != nil || !s.lostAt(sample.Now())) {
				s.Errorf("still for %v, it came back as %v", still, values)
			}
		})
	}
}

func TestASensorThatBecomesPeriodicLeavesThePage(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(3 * time.Second)
		s.blackout(5 * time.Second)
		s.steady(3 * time.Second)
		edited := catalog.Reference(1, 3)
		edited.Version = s.cat.Version + 1
		s.SetCatalog(edited)
		s.steady(time.Second)
		edited = catalog.Reference(1, 3)
		edited.Version, edited.Kinds[4].OnChange = s.cat.Version+2, true
		s.SetCatalog(edited)
		if s.steady(time.Second); s.lostAt(sample.Now()) {
			s.Error("its value is still called lost")
		}
	})
}

func TestAnEarlierHomeOverwritesNothing(t *testing.T) {
	var book field.Book
	now := 1000 * sample.Hour
	early, late := uint64(now-second), uint64(now)
	for _, p := range []field.Page{
		{Writer: uint64(now + sample.Hour), Revision: 1, Until: 9}, // From a clock that was wrong.
		{Writer: late, Revision: 2, Until: 1, Values: make([]field.Value, 1)},
		{Writer: late, Revision: 2, Until: 2, Renews: true},
		{Writer: late, Revision: 1, Until: 9},
		{Writer: late, Revision: 3, Until: 9, Renews: true},
		{Writer: early, Revision: 2, Until: 9, Renews: true},
		{Writer: early, Revision: 7, Until: 9},
	} {
		book.Apply(&p, now)
	}
	if p := book[0]; p.Until != 2 || len(p.Values) != 1 {
		t.Errorf("got %+v", p)
	}
}
