package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendField gives edge c a field sample of some age. The channel gets the time of its answer.
func (f *farm) sendField(turbine int, age sample.Time) <-chan time.Time {
	return f.sendFieldAs(turbine, age, false)
}

func (f *farm) sendFieldAs(turbine int, age sample.Time, unawaited bool) <-chan time.Time {
	e := fieldEntry(turbine, age)
	e.Unawaited = unawaited
	return f.keepField(e)
}

func fieldEntry(turbine int, age sample.Time) log.Entry {
	at := sample.Now() - age
	e := log.Entry{Turbine: turbine, Form: log.Field, Arrived: at + age, Span: sample.Span{From: at - 1, To: at}, Kinds: sample.KindsOf(edgetest.NacelleTemp)}
	e.Data = log.AppendSection(nil, edgetest.NacelleTemp, series.AppendReadings(nil, []series.Reading{{Time: at}}))
	return e
}

func (f *farm) keepField(e log.Entry) <-chan time.Time {
	answered := make(chan time.Time, 1)
	if err := f.machines["c"].Keeper.Keep(f.t.Context(), e, func() { answered <- time.Now() }); err != nil {
		f.t.Fatal(err)
	}
	return answered
}

func TestLiveFieldEntriesShareTheirSyncs(t *testing.T) {
	story(t, func(f *farm) {
		answers, syncs := map[time.Time]<-chan time.Time{}, map[log.Stamp]bool{}
		for n := range 500 { // Two turbines each send ten entries in 20 ms, ten times in all.
			if turbine := [...]int{1, 0, 5, 0, 0}[n/10%5]; turbine != 0 {
				answers[time.Now()] = f.sendField(turbine, 0)
			}
			time.Sleep(2 * time.Millisecond)
			syncs[f.machines["a"].Log.Synced()] = true
		}
		for sent, answer := range answers {
			if wait := (<-answer).Sub(sent); wait > 80*time.Millisecond {
				t.Errorf("an answer took %v", wait)
			}
		}
		if len(syncs) > 50 {
			t.Errorf("%d entries took %d syncs", len(answers), len(syncs))
		}
	})
}

func TestAGatewayThatWaitsForEachAnswerIsNotHeldBack(t *testing.T) {
	for age, most := range map[sample.Time]time.Duration{0: 250 * time.Millisecond, sample.Second: 100 * time.Millisecond} {
		story(t, func(f *farm) {
			began := time.Now()
			for range 50 {
				<-f.sendField(1, age)
				time.Sleep(100 * time.Microsecond)
			}
			if took := time.Since(began); took > most {
				t.Errorf("with an age of %v s, it took %v", age.Seconds(), took)
			}
		})
	}
}

func TestAPatientGatewayIsAnsweredOnAStepAndBeforeItsNextMessage(t *testing.T) {
	story(t, func(f *farm) {
		for n := range 60 {
			sent, answer := time.Now(), f.sendField(1, 0)
			time.Sleep(101 * time.Millisecond)
			at := <-answer
			if pastStep := at.Sub(at.Truncate(25 * time.Millisecond)); at.Sub(sent) > 80*time.Millisecond || n > 10 && pastStep > time.Millisecond {
				t.Errorf("answer %d took %v, and came %v after a step", n, at.Sub(sent), pastStep)
			}
		}
	})
}

func TestAFlushOfSeveralRequestsIsNotTakenForPatience(t *testing.T) {
	story(t, func(f *farm) {
		for n := range 40 {
			sent := time.Now()
			if wait := (<-f.sendField(1, 0)).Sub(sent); wait > 30*time.Millisecond {
				t.Errorf("answer %d took %v", n, wait)
			}
			time.Sleep(time.Millisecond + time.Duration(n%2)*time.Second)
		}
	})
}

func TestAStreamThatGetsNoAnswersSharesItsSyncs(t *testing.T) {
	story(t, func(f *farm) {
		syncs := map[log.Stamp]bool{}
		for range 100 {
			f.sendFieldAs(1, 0, true)
			time.Sleep(10 * time.Millisecond)
			syncs[f.machines["a"].Log.Synced()] = true
		}
		if len(syncs) < 38 || len(syncs) > 43 {
			t.Errorf("a second took %d syncs", len(syncs))
		}
	})
}

func TestABacklogsDisksWorkWhileItsSourceStageDoes(t *testing.T) {
	story(t, func(f *farm) {
		const work = 20 * time.Millisecond
		f.machines["a"].Arrived = func(*log.Entry) {
			time.Sleep(work)
			for _, edge := range []string{"a", "b"} {
				if f.machines[edge].Log.Synced() == 0 {
					t.Errorf("edge %s has not synced it", edge)
				}
			}
		}
		sent := time.Now()
		if took := (<-f.sendField(1, sample.Minute)).Sub(sent); took < work {
			t.Errorf("it was answered after %v, before its source stage had it", took)
		}
	})
}
