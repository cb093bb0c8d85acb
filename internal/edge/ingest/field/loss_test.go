package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// declared returns the spans that turbine 1's batches step over for a reason, after a time.
func (s *site) declared(reason records.Reason, after sample.Time) (spans sample.Spans) {
	var end sample.Time
	for _, b := range s.Batches(1) {
		if b.Before == reason {
			spans = spans.Add(sample.Span{From: end, To: b.Span.From})
		}
		end = max(end, b.Span.To)
	}
	return spans.Clip(sample.Span{From: after, To: sample.Forever})
}

func TestSamplesLostWithTheirHoldersAreNoSilence(t *testing.T) {
	for name, c := range map[string]struct {
		lost, quiet time.Duration
		oldChange   bool
	}{
		"a moment":              {lost: 1500 * time.Millisecond},
		"a long while":          {lost: 20 * time.Second},
		"and then a silence":    {lost: 5 * time.Second, quiet: time.Minute},
		"with an earlier birth": {lost: 20 * time.Second, oldChange: true},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.steady(3 * time.Second)
				lost := sample.Span{From: s.sealed()}
				s.steady(c.lost)
				lost.To = s.sealed()
				s.Lose(lost.From)
				s.SetHome("edge-2")
				if time.Sleep(c.quiet); c.oldChange {
					s.keep(at(inlet, lost.From-sample.Hour, 4))
				}
				s.steady(3 * time.Second)
				gaps, silent := s.declared(records.CopiesLost, lost.From), s.declared(records.SourceSilent, lost.From)
				if !gaps.Covers(sample.Span{From: lost.From + 2, To: lost.To}) || gaps.Meets(sample.Span{From: lost.To + 100*ms, To: sample.Forever}) {
					s.Errorf("%v was lost, and %v declared so", lost, gaps)
				}
				if silent.Meets(lost) || (len(silent) > 0) != (c.quiet > 0) {
					s.Errorf("%v was lost, and %v declared silent", lost, silent)
				}
				if n := len(s.Points(1, oil, 0)); n != 60 {
					s.Errorf("%d samples are left", n)
				}
			})
		})
	}
}

func TestAnOutdatedNoteVouchesForNoValue(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(3 * time.Second)
		kept := s.sealed()
		s.steady(time.Second)
		s.keep(at(inlet, sample.Now(), 5))
		s.steady(time.Second)
		s.Lose(kept)
		s.SetHome("edge-2")
		s.Ledger.NoQuorum.Store(true)
		s.steady(6 * time.Second)
		if rows := s.Points(1, inlet, 0); slices.ContainsFunc(rows, func(p sample.Point) bool { return p.Time > kept }) {
			s.Errorf("the value changed to 5, and the farm has %+v", rows)
		}
		s.keep(at(inlet, sample.Now(), 5))
		s.steady(3 * time.Second)
		if rows := s.Points(1, inlet, 0); rows[len(rows)-1].Value != 5 || rows[len(rows)-1].Quality != sample.Restated {
			s.Errorf("the source has said 5 again, and the farm has %+v", rows)
		}
	})
}

func TestOneComponentsLossUndoesNoChangeOfAnother(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		s.steady(5 * time.Second)
		every(time.Second, func(now sample.Time, n int) {
			readings := []reading{at(oil, now, 60), at(pressure, now, 3)}
			if n == 0 { // It is sealed at once, so no note has it as pending.
				readings = append(readings, at(inlet, now, 5))
			}
			s.keep(readings...)
		})
		s.Behind.Store(true)
		s.SetHome("edge-2")
		s.steady(3 * time.Second)
		s.expect(oil, 90, 0)
		if rows := s.Points(1, inlet, 0); rows[len(rows)-1].Value != 5 {
			s.Errorf("the value changed to 5, and the farm has %+v", rows)
		}
	})
}
