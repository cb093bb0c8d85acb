package dating

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// shuffle sends a backlog from some time on, in messages that are each cut from anywhere in what is left of it.
func shuffle(r *rand.Rand, backlog []Sample, most int, now sample.Time) (sent []Sample) {
	for queue := slices.Clone(backlog); len(queue) > 0; now += ms {
		size := min(len(queue), most)
		first := r.IntN(len(queue) - size + 1)
		sent = append(sent, arriving(queue[first:first+size], now)...)
		queue = slices.Delete(queue, first, first+size)
	}
	return sent
}

// Pieces with the same stamps may change places, but both may not go to one side of the step, and those that do are marked.
func TestAStepBackInAShuffledBacklogLeavesNoHole(t *testing.T) {
	seeds := []uint64{500000, 500655, 503211, 504151, 515141, 900251, 900883, 914764} // In each, a message goes from one run to the other with no break.
	for n := range *gateways {
		seeds = append(seeds, *firstSeed+n)
	}
	for _, seed := range seeds {
		r := rand.New(rand.NewPCG(seed, 3))
		back := oneOf(r, 5.0, 12, 40)
		samples, from := story(oneOf(r, after100(0, -back), after100(back, 0)), always(0), sample.Span{})[:1800], oneOf(r, 800, 950, 990)
		copy(samples[from:], shuffle(r, samples[from:1300], oneOf(r, 3, 10, 25), 130*second+10*ms))
		Periodic(samples, period, nil, Terms{})
		if bad := slices.DeleteFunc(misdated(samples), func(s Sample) bool { return s.Unverified }); len(bad) > 0 {
			t.Errorf("seed %d: %d are misdated with no mark, from %+v", seed, len(bad), bad[0])
		}
		slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.farm(), b.farm()) })
		for i := 1; i < len(samples); i++ {
			if samples[i].farm()-samples[i-1].farm() > period*3/2 {
				t.Errorf("seed %d: nothing lies between %+v and %+v", seed, samples[i-1], samples[i])
				break
			}
		}
	}
}

// Each attempt to connect states the latest sample, which the backlog then leaves out. Both runs may state the same stamp.
func TestSamplesThatWereStatedInAnOutageDoNotCrossItsRuns(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 4))
		all := story(oneOf(r, after100(20, 0), after100(0, -20)), always(0), sample.Span{})[:1800]
		states := []int{805 + 10*r.IntN(19), 703 + 10*r.IntN(59), 707 + 10*r.IntN(59)}
		states = append(states, states[0]+200)
		var stated, backlog []Sample
		for i := 700; i < 1300; i++ {
			if all[i].Stamp += between(r, 0, 4) * ms; slices.Contains(states, i) {
				stated = append(stated, arriving(all[i:i+1], sample.Time(all[i].Says)+50*ms)...)
			} else {
				backlog = append(backlog, all[i])
			}
		}
		copy(all[700:], append(stated, arriving(backlog, 130*second+10*ms)...))
		Periodic(all, period, nil, Terms{})
		if bad := misdated(all); len(bad) > 0 {
			t.Errorf("seed %d: %d misdated, from %+v", *firstSeed+n, len(bad), bad[0])
		}
	}
}

// Other sensors show that the message has a second run of those stamps. This one had a gap there.
func TestAResendBesideASecondRunKeepsItsTime(t *testing.T) {
	all := story(after100(40, 0), always(0), sample.Span{From: 110 * second, To: 125 * second})[:1600]
	backlog := arriving(all[790:1250], 140*second+10*ms)
	samples := slices.Concat(all[:800], backlog, all[1250:])
	Periodic(samples, period, Fresh{backlog[0].Arrived: {From: epoch + 100*second, To: epoch + 140*second}}, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func TestNoResendGoesIntoAHoleThatHasBeenFilled(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 7))
		samples := story(after100(0, -12), always(0), sample.Span{})[:1800]
		copy(samples[950:], shuffle(r, samples[950:1300], 3, 130*second+10*ms))
		fresh := Fresh{}
		for i, s := range samples[950:1300] {
			fresh[s.Arrived] = fresh[s.Arrived].Hull(instant(s.Stamp))
			s.Arrived = epoch + 180*second + sample.Time(20+i)*ms
			samples, fresh[s.Arrived] = append(samples, s), instant(s.Stamp)
		}
		Periodic(samples, period, fresh, Terms{})
		if !slices.EqualFunc(samples[950:1300], samples[1800:], func(a, b Sample) bool { return a.Offset == b.Offset }) {
			t.Errorf("seed %d: a sample has two times", *firstSeed+n)
		}
	}
}

// Each flush comes newest first, in two messages. So the right clock's chain can take in a piece of the fast one's.
func TestAClockThatIsPutRightInAFlushKeepsNoPartOfItsOffset(t *testing.T) {
	for tenths := range 50 {
		ahead := func(t float64) float64 { return after100(5, 0)(t - float64(tenths)/10 - 0.05) }
		var samples []Sample
		for flush := range slices.Chunk(inFlushesOf5(story(ahead, always(0), sample.Span{})[:1600]), 50) {
			samples = slices.Concat(samples, flush[24:], arriving(flush[:24], flush[0].Arrived-epoch+10*ms))
		}
		Periodic(samples, period, nil, Terms{})
		if last := samples[len(samples)-1]; last.Offset != 0 {
			t.Errorf("with a step after %d samples, it ends with %+v", tenths, last)
		}
	}
}

// A gateway is on time for only 3 s between a reboot and an outage, in which its clock steps back.
// Its backlog has the end of the first run last, so a chain crosses from that run to the second.
func TestASecondRunCountsIfTheFirstCameOnTimeOnlyBriefly(t *testing.T) {
	all := story(after100(0, -12), always(0), sample.Span{})
	at := func(from, to int, arrived sample.Time) []Sample { return arriving(all[from*10:to*10], arrived) }
	samples := slices.Concat(all[:600], all[700:730], at(73, 88, 150*second), at(100, 150, 150*second+10*ms), at(88, 100, 150*second+20*ms), all[1500:])
	Periodic(samples, period, nil, Terms{})
	if last := samples[len(samples)-1]; !agree(last.Offset, 12*second) {
		t.Errorf("the live samples have the offset %v s", last.Offset.Seconds())
	}
}

// The last flush before an outage is in no order, and only partly settled. A chain may lead from its settled part into the second run.
func TestSettledSamplesDoNotBoundALaterStepBack(t *testing.T) {
	for _, back := range []float64{5, 6} {
		all := story(after100(0, -back), always(0), sample.Span{})
		at := func(from, to int, arrived sample.Time) []Sample { return arriving(all[from:to], arrived) }
		live := all[:925]
		if back == 6 { // The second run follows on with no gap, from a chain that was never live.
			live = all[:900]
		}
		samples := slices.Concat(live, at(940, 955, 95600*ms), at(925, 935, 96*second), at(935, 940, 96400*ms),
			at(955, 1000, 150*second), at(1000, 1500, 150*second+10*ms), all[1500:])
		Periodic(samples, period, nil, Terms{Settled: epoch + 96*second})
		if last := samples[len(samples)-1]; !agree(last.Offset, sample.Time(back)*second) {
			t.Errorf("after a step of %v s, the live samples have the offset %v s", back, last.Offset.Seconds())
		}
	}
}

// Both runs have one value for one stamp. Its neighbours in one run may get there only by being unstacked.
func TestATwinFillsTheHoleBesideSamplesThatWereUnstacked(t *testing.T) {
	for seed := range *gateways {
		r := rand.New(rand.NewPCG(seed, 9))
		samples, twin := story(after100(0, -5), always(0), sample.Span{})[:1800], 951+r.IntN(8)
		samples[twin].Says = samples[twin+50].Says
		copy(samples[900:], shuffle(r, samples[900:1300], 3, 130*second+10*ms))
		fresh := Fresh{}
		for _, s := range samples[900:1300] {
			fresh[s.Arrived] = fresh[s.Arrived].Hull(instant(s.Stamp))
		}
		Periodic(samples, period, fresh, Terms{})
		times := map[sample.Time]bool{}
		for _, s := range samples {
			times[s.farm()] = true
		}
		if len(times) != len(samples) {
			t.Errorf("seed %d: a sample passes for a resend", seed)
		}
	}
}
