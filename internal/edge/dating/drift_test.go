package dating

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	driftBegins = 1000 * sample.Hour
	driftPeriod = 100 * sample.Millisecond
)

// halfSecond is a message whose first stamp follows some other.
func halfSecond(after, arrived sample.Time) Sent {
	return Sent{First: after + driftPeriod, Last: after + 5*driftPeriod, Arrived: arrived, Says: uint64(after)}
}

// Backlogs are drawn that gain, lose, hold their lag and stall, with gaps and resends. One of two watches dates each whenever it may.
func TestADoubtThatOnlyDriftsEndsWhenItWouldIfItWereAlwaysDated(t *testing.T) {
	spared := 0
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 1))
		sparing, always := &Watch{Period: driftPeriod}, &Watch{Period: driftPeriod}
		now, stamp := driftBegins, driftBegins
		add := func() {
			s := halfSecond(stamp, now)
			sparing.Add(s, now)
			always.Add(s, now)
			stamp = s.Last
		}
		for range 10 * dice.IntN(2) {
			now += 5 * driftPeriod
			add()
		}
		outage := sample.Time(5+dice.IntN(700)) * sample.Second
		now, stamp = now+outage, stamp+sample.Time(dice.IntN(2)*dice.IntN(5))*sample.Second
		pause := 5 * driftPeriod
		for checked, end := now, now+4*sample.Minute; now < end; {
			if dice.IntN(30) == 0 {
				pause = []sample.Time{1, 2, 4, 5, 6, 12, 40}[dice.IntN(7)] * driftPeriod
			}
			if dice.IntN(400) == 0 {
				stamp -= sample.Time(dice.IntN(20)-10) * sample.Second
			}
			now = max(now+pause+sample.Time(dice.IntN(40)-20)*sample.Millisecond, stamp+5*driftPeriod)
			if add(); now-checked < steadyWithin {
				continue
			}
			if checked = now; always.doubt != nil {
				always.doubt.drift.isBroken = true
			}
			if sparing.doubt != nil && sparing.doubt.onlyDrifts(now) {
				spared++
			}
			settled, look := sparing.Check(nil, now)
			wantSettled, wantLook := always.Check(nil, now)
			hole, heldUntil := sparing.Doubt()
			wantHole, wantHeldUntil := always.Doubt()
			if look != wantLook || look && settled != wantSettled || hole != wantHole || heldUntil != wantHeldUntil {
				t.Errorf("seed %d, after %v s: it doubts %v and looks: %t, want %v and %t", seed, (now - driftBegins).Seconds(), hole, look, wantHole, wantLook)
				break
			}
		}
	}
	if spared < 1000 {
		t.Errorf("only %d datings were spared", spared)
	}
}

func TestABacklogCostsItsWatchUnderTwoPiecesAMessage(t *testing.T) {
	PiecesDated = new(atomic.Int64)
	defer func() { PiecesDated = nil }()
	for _, pause := range []sample.Time{2 * driftPeriod, 8 * driftPeriod} {
		for _, messages := range []int64{60, 600} {
			w := &Watch{Period: driftPeriod}
			now, stamp := driftBegins+4*sample.Minute, driftBegins
			for range messages {
				now += pause
				w.Add(halfSecond(stamp, now), now)
				w.Check(nil, now)
				stamp += 5 * driftPeriod
			}
			if dated := PiecesDated.Swap(0); dated > 2*messages || w.doubt == nil {
				t.Errorf("it has dated %d pieces for %d messages, %v s apart", dated, messages, pause.Seconds())
			}
		}
	}
}

// The two take turns, ten times a second.
func TestABacklogBesideLiveSamplesCostsItsWatchUnderTwoPiecesAMessage(t *testing.T) {
	const most = 2
	PiecesDated = new(atomic.Int64)
	defer func() { PiecesDated = nil }()
	for _, outage := range []sample.Time{sample.Minute, 10 * sample.Minute} {
		w, messages := &Watch{Period: driftPeriod}, int64(0)
		send := func(stamp, now sample.Time) {
			w.Add(Sent{First: stamp, Last: stamp, Arrived: now, Says: uint64(stamp)}, now)
			w.Check(nil, now)
			messages++
		}
		send(driftBegins, driftBegins)
		for stamp := driftBegins + driftPeriod; stamp < driftBegins+outage; stamp += driftPeriod {
			send(stamp+outage, stamp+outage)
			send(stamp, stamp+outage+driftPeriod/3)
		}
		if dated := PiecesDated.Swap(0); dated > most*messages {
			t.Errorf("it has dated %d pieces for %d messages", dated, messages)
		}
	}
}
