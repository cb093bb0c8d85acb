package direct

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// stumble has the standby's statuses stop coming, as from a busy edge, and the owner miss its messages for a second.
// From the time that it returns, the owner gets every message at once.
func (f *farm) stumble() sample.Time {
	f.unheard.Store(f.edges["b"])
	f.edges["b"].frozen.Store(true)
	f.edges["a"].starved.Store(true)
	time.Sleep(time.Second)
	f.edges["a"].starved.Store(false)
	time.Sleep(200 * time.Millisecond)
	return sample.Now()
}

func TestAMessageIsWrittenWithinASecondThoughTheStandbyDoesNotAnswer(t *testing.T) {
	onBothServers(t, func(f *farm) {
		from := f.stumble()
		for len(f.Read(1, ticks, sample.Span{From: from, To: from + 2*step}).Runs) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
		if waited := sample.Now() - from; waited > sample.Second {
			f.t.Errorf("a sample was in memory alone for %.1f s", waited.Seconds())
		}
	})
}

func TestASampleIsHeardWhenItComesAndNotWhenItIsWritten(t *testing.T) {
	onBothServers(t, func(f *farm) {
		from := f.stumble()
		time.Sleep(30 * time.Second)
		f.checkHeard(sample.Span{From: from, To: from + 15*sample.Second})
	})
}

func TestWhatIsWrittenAgainIsHeardWhenItCame(t *testing.T) {
	onBothServers(t, func(f *farm) {
		from := sample.Now()
		f.edges["a"].mute.Store(true)
		time.Sleep(9 * time.Second)
		f.edges["a"].stop()
		f.place("b", "c")
		time.Sleep(30 * time.Second)
		f.checkHeard(sample.Span{From: from, To: from + 15*sample.Second})
	})
}

func (f *farm) checkHeard(span sample.Span) {
	stretch := series.Read(f.Entries(1), series.Shape{Kind: ticks, Sensors: 1, Period: step}, span, true)
	last, longest := span.From, sample.Time(0)
	for r := range sample.Runs(stretch.Hearings()) {
		for _, p := range r.AppendPoints(nil, 0) {
			last, longest = p.Time, max(longest, p.Time-last)
		}
	}
	if longest = max(longest, span.To-last); longest > sample.Second {
		f.t.Errorf("the sensor was silent for %.1f s, and its samples have the holes %v", longest.Seconds(), stretch.Holes)
	}
}

func TestTheStandbyWritesWithinASecondWhatASilentOwnerHasNot(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].frozen.Store(true)
		for range 8 {
			from := sample.Now()
			time.Sleep(time.Second)
			if len(f.Read(1, ticks, sample.Span{From: from, To: from + step}).Runs) == 0 {
				f.t.Fatal("a sample is in memory alone after a second")
			}
		}
	})
}

// pulseUnseen has only the standby see the door open, while the owner misses polls.
func (f *farm) pulseUnseen() (opened sample.Time) {
	f.edges["a"].missesPolls.Store(true)
	f.edges["b"].seesPulse.Store(true)
	time.Sleep(200 * time.Millisecond)
	f.edges["a"].missesPolls.Store(false)
	return sample.Now()
}

func TestAPulseThatOnlyTheStandbySawIsKeptWithItsEnd(t *testing.T) {
	for _, length := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFarm(t, true)
			opened := f.pulseUnseen()
			time.Sleep(length)
			f.edges["b"].seesPulse.Store(false)
			shut := sample.Now() + 2*step
			time.Sleep(20 * time.Second)
			changes := series.Samples(f.Entries(1), series.Shape{Kind: door, Sensors: 1, OnChange: true})[0]
			if len(changes) != 3 || changes[1].Time > opened || changes[2].Time > shut || f.Value(door, sample.Now()-sample.Second) != "0" {
				t.Errorf("after a pulse of %v the door has %+v", length, changes)
			}
		})
	}
}

func TestAPulseEndsThoughTheStandbyThatSawItLosesTheTurbine(t *testing.T) {
	for _, wait := range []time.Duration{0, 12 * time.Second} {
		onBothServers(t, func(f *farm) {
			f.pulseUnseen()
			time.Sleep(wait)
			f.edges["b"].deaf.Store(true)
			time.Sleep(20 * time.Second)
			if got := f.Value(door, sample.Now()-sample.Second); got != "0" {
				f.t.Errorf("after %v the door is %s", wait, got)
			}
		})
	}
}

func TestAnEdgeThatIsHeldUpSaysSinceWhenItHasLoggedNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		owner, from := f.edges["a"], sample.Now()
		owner.heldUntil.Store(int64(from + 9*sample.Second))
		if time.Sleep(8 * time.Second); owner.readers.LoggedThrough() > from+step {
			t.Errorf("it claims %.1f s that it holds", (owner.readers.LoggedThrough() - from).Seconds())
		}
		if time.Sleep(3 * time.Second); owner.readers.LoggedThrough() != sample.Now() {
			t.Error("it has not caught up")
		}
	})
}

// A look at the logs of edges that are dying may take the rest of the second.
func TestTheStandbyWritesInTimeWhatAnOwnerHadInHandWhenItDied(t *testing.T) {
	onBothServers(t, func(f *farm) {
		from := sample.Now()
		f.edges["a"].mute.Store(true)
		time.Sleep(310 * time.Millisecond)
		f.edges["a"].frozen.Store(true)
		time.Sleep(time.Duration(from+f.edges["b"].phase-sample.Now()) + time.Second - gatherPatience)
		if len(f.Read(1, ticks, sample.Span{From: from - 1, To: from + step - 1}).Runs) == 0 {
			f.t.Error("a sample is still in memory alone")
		}
	})
}
