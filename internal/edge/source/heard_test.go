package source_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/sample"
)

// backlogOf returns a field gateway's entry for a span of the nacelle, as it arrives now.
func backlogOf(span sample.Span) log.Entry {
	var readings []series.Reading
	for t := span.From + edgetest.Period; t <= span.To; t += edgetest.Period {
		readings = append(readings, series.Reading{Time: t, Value: 20})
	}
	return log.Entry{
		Turbine: 1, Form: log.Field, Arrived: sample.Now(), Span: span,
		Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, readings)),
	}
}

func TestAFetchOfHearingsHoldsNoMoreOfABacklogThatCameTenTimesAsFast(t *testing.T) {
	log.BytesRead = new(atomic.Int64)
	defer func() { log.BytesRead = nil }()
	for _, form := range []log.Form{log.Field, log.Batch} {
		cost := func(pace sample.Time) (bytes int64) {
			story(t, func(f *farm) {
				f.SetRule("read nacelle temp | alert if silent for 10s")
				f.route(edges...)
				for s := range sample.Time(10) {
					f.runUntil(s + 1)
					span := f.span(-500+s*pace, -500+(s+1)*pace)
					f.keep("c", map[log.Form]log.Entry{log.Field: backlogOf(span), log.Batch: edgetest.Batch(1, span)}[form])
				}
				f.runUntil(20)
				before := log.BytesRead.Load()
				stretch, err := f.stages["c"].Fetch(f.t.Context(), nacelle, f.span(3, 7), true, f.lateAt())
				if bytes = log.BytesRead.Load() - before; err != nil || len(edgetest.Times(stretch.Hearings())) != 4 {
					t.Errorf("it was heard at %v: %v", edgetest.Times(stretch.Hearings()), err)
				}
			})
			return bytes
		}
		if slow, fast := cost(4), cost(40); fast > slow {
			t.Errorf("form %d: it reads %d bytes, and then %d", form, slow, fast)
		}
	}
}

func TestAFetchForHearingsReadsNothingOfABacklogThatCameAfterIt(t *testing.T) {
	log.BytesRead = new(atomic.Int64)
	defer func() { log.BytesRead = nil }()
	for _, form := range []log.Form{log.Field, log.Batch} {
		cost := func(outage sample.Time) (bytes int64) {
			story(t, func(f *farm) {
				f.SetRule("read nacelle temp | alert if silent for 10s")
				f.route(edges...)
				send := func(span sample.Span) {
					f.keep("c", map[log.Form]log.Entry{log.Field: backlogOf(span), log.Batch: edgetest.Batch(1, span)}[form])
				}
				for at := f.at(0); at < f.at(5); at += edgetest.Period {
					time.Sleep(time.Duration(at + edgetest.Period - sample.Now()))
					send(sample.Span{From: at, To: at + edgetest.Period})
				}
				f.runUntil(5 + outage)
				send(f.span(5, 5+outage))
				f.runUntil(10 + outage)
				span, before := f.span(0, 4+outage), log.BytesRead.Load()
				got, err := f.stages["c"].Fetch(source.ForHearings(f.t.Context()), nacelle, span, true, f.lateAt())
				bytes = log.BytesRead.Load() - before
				all, _ := f.stages["c"].Fetch(f.t.Context(), nacelle, span, true, f.lateAt())
				if want := edgetest.Times(series.Sparse(all.Hearings())); err != nil || len(want) == 0 || !slices.Equal(edgetest.Times(got.Hearings()), want) {
					t.Errorf("it was heard at %v, want %v: %v", edgetest.Times(got.Hearings()), want, err)
				}
			})
			return bytes
		}
		if short, long := cost(20), cost(200); long > short {
			t.Errorf("form %d: it reads %d bytes, and then %d", form, short, long)
		}
	}
}

func TestWhatAStageGetsToLateIsNotHeardAnew(t *testing.T) {
	story(t, func(f *farm) {
		f.SetRule("read nacelle temp | alert if above 95")
		f.route(edges...)
		heard := func(takenAfter sample.Time) (sensors int) {
			for _, stages := range f.stages {
				for _, group := range stages.HeardIn(time.Minute, takenAfter) {
					sensors += group.Sensors
				}
			}
			return sensors
		}
		f.runUntil(1)
		old := backlogOf(f.span(0, 1))
		f.runUntil(20)
		f.keep("c", old)
		f.runUntil(23)
		if all, anew := heard(0), heard(f.at(2)); all != 1 || anew != 0 {
			t.Errorf("%d sensors were heard, and %d of them anew: want 1 and 0", all, anew)
		}
		f.keep("c", backlogOf(f.span(22, 23)))
		f.runUntil(26)
		if anew := heard(f.at(2)); anew != 1 {
			t.Errorf("%d sensors were heard anew, want 1", anew)
		}
	})
}
