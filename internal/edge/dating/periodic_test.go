package dating

import (
	"cmp"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first gateway to draw")
	gateways  = flag.Uint64("gateways", 300, "how many to draw")
)

func eachDrawn(check func(seed uint64, g *gateway)) {
	seeds := []uint64{815, 3634, 4946, 7142, 9239, 9275, 11840, 11968, 12797, 13422, 13860, 15793, 17019, 18612, 18935, 19043, 19912, 20481,
		23473, 34524, 37320, 40929, 51609, 53098, 59034, 500147, 1008963, 1010325, 1017392, 2007725, 2009933, 2020495, 3002748, 3003141, 3008411} // Each once failed.
	for n := range *gateways {
		seeds = append(seeds, *firstSeed+n)
	}
	for _, seed := range seeds {
		g := drawGateway(seed)
		Periodic(g.samples, period, nil, Terms{})
		check(seed, g)
	}
}

// With -v it prints the table of journal/dating.md.
func TestADrawnSampleIsAtItsTrueTimeOrPlainlyLate(t *testing.T) {
	drawn, wrong := map[string]int{}, map[string]int{}
	eachDrawn(func(seed uint64, g *gateway) {
		drawn[g.kind()]++
		wrong[g.kind()] += min(1, len(misdated(g.samples)))
		wantTrueTimes(t, seed, g)
	})
	for _, kind := range slices.Sorted(maps.Keys(drawn)) {
		t.Logf("%s: %d of %d gateways have a misdated sample", kind, wrong[kind], drawn[kind])
	}
}

// The resend is just as late as the clock later steps back. Only its values show what it is.
func TestADrawnResendThatIsAsLateAsALaterStepKeepsItsTime(t *testing.T) {
	const seed = 22196
	g := drawGateway(seed)
	dateTogether(period, g.samples)
	wantTrueTimes(t, seed, g)
}

func wantTrueTimes(t *testing.T, seed uint64, g *gateway) {
	bad := misdated(g.samples)
	if g.kind() == "right" && slices.ContainsFunc(g.samples, func(s Sample) bool { return s.Unverified }) {
		t.Errorf("seed %d: a right clock is marked", seed)
	}
	if isKnowable := g.kind() == "right" || g.kind() == "fast" && len(g.steps) < 3 && !g.hidesAStep(); !isKnowable {
		mayBeLate := func(s Sample) bool { return s.Offset != 0 && s.farm() > epoch+sample.Time(s.Says) }
		bad = slices.DeleteFunc(misdated(vouchedFor(g.samples)), func(s Sample) bool { return mayBeLate(s) || g.passesForRight(s) })
	}
	if len(bad) > 0 {
		t.Errorf("seed %d: %d misdated, from %+v, with %+v %v %v %v %v", seed, len(bad), bad[0], g.steps, g.gaps, g.outage, g.every, g.order)
	}
}

func TestWhatATakerGuessedMakesNoDifference(t *testing.T) {
	eachDrawn(func(seed uint64, g *gateway) {
		guessed, r := slices.Clone(g.samples), rand.New(rand.NewPCG(seed, 1))
		for i := range guessed {
			guessed[i].Offset = between(r, -5000, 5000) * second
		}
		Periodic(guessed, period, nil, Terms{})
		if !slices.Equal(guessed, g.samples) {
			t.Errorf("seed %d", seed)
		}
	})
}

func TestSettledSamplesStay(t *testing.T) {
	eachDrawn(func(seed uint64, g *gateway) {
		n := len(g.samples) * int(1+seed%9) / 10
		for i := range g.samples[:n] {
			g.samples[i].Offset += 7 * second
		}
		before := slices.Clone(g.samples[:n])
		Periodic(g.samples, period, nil, Terms{Settled: g.samples[n-1].Arrived})
		if !slices.Equal(g.samples[:n], before) {
			t.Errorf("seed %d", seed)
		}
	})
}

// story is a gateway that sends each second for 400 s. Both functions take a true time in seconds, and give seconds.
func story(ahead, delay func(t float64) float64, silent sample.Span) (samples []Sample) {
	var now sample.Time
	for end := second; end <= 400*second; end += second {
		now = max(now+ms, end+10*ms+sample.Time(delay(end.Seconds())*1000)*ms)
		for t := end - second + period; t <= end; t += period {
			if !silent.Has(t) {
				samples = append(samples, Sample{Stamp: epoch + t + sample.Time(ahead(t.Seconds())*1000)*ms, Arrived: epoch + now, Says: uint64(t)})
			}
		}
	}
	return samples
}

func always(value float64) func(float64) float64 { return func(float64) float64 { return value } }

// after100 has one value up to 100 s, and another from then on.
func after100(before, after float64) func(float64) float64 {
	return func(t float64) float64 {
		if t <= 100 {
			return before
		}
		return after
	}
}

func TestStoriesEndAtTrueTimes(t *testing.T) {
	drains := func(rate float64) func(float64) float64 {
		return func(t float64) float64 { return after100(0, max(0, 8-(t-100)*rate))(t) }
	}
	for name, c := range map[string]struct {
		ahead, delay func(float64) float64
		silent       sample.Span
	}{
		"a step back":                            {ahead: after100(0, -60), delay: always(0)},
		"a step back behind a delay":             {ahead: after100(0, -60), delay: always(3)},
		"an hour slow":                           {ahead: always(-3600), delay: always(0)},
		"an hour slow, and put right":            {ahead: after100(-3600, 0), delay: always(0)},
		"a year fast, and then 3 s":              {ahead: after100(365*86400, 3), delay: always(0)},
		"set back part of the way":               {ahead: after100(20, 8), delay: always(0)},
		"put right in a gap as long":             {after100(8, 0), always(0), sample.Span{From: 100 * second, To: 108 * second}},
		"a step back in a gap nearly as long":    {after100(0, -5), always(0), sample.Span{From: 100 * second, To: 104 * second}},
		"a steady delay":                         {ahead: always(0), delay: always(20)},
		"a delay that grows":                     {ahead: always(0), delay: after100(0, 20)},
		"a delay that grows to an hour":          {ahead: always(0), delay: after100(0, 3600)},
		"a fast clock's backlog drains by 10%":   {ahead: always(5), delay: drains(0.1)},
		"a fast clock's backlog drains by 3%":    {ahead: always(5), delay: drains(0.03)},
		"a clock that drifts until it is 6 fast": {ahead: func(t float64) float64 { return t * 6 / 400 }, delay: always(0)},
	} {
		samples := story(c.ahead, c.delay, c.silent)
		Periodic(samples, period, nil, Terms{})
		if bad := misdated(samples); len(bad) > 0 {
			t.Errorf("%s: %d misdated, from %+v", name, len(bad), bad[0])
		}
	}
}

// A look has only the end of what is settled. Its first piece follows on from the second run too.
func TestASecondRunDoesNotLeadIntoTheSettledFirst(t *testing.T) {
	samples := story(after100(0, -40), always(0), sample.Span{})[:1210]
	Periodic(samples, period, nil, Terms{})
	samples = slices.Concat(samples[790:800], samples[810:])
	Periodic(samples, period, nil, Terms{Settled: epoch + 120*second + period})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

// In a shuffled backlog the first run may be joined to the second's later part. What is left over shows the step.
func TestAStepBackIsFoundInAShuffledBacklog(t *testing.T) {
	for seed := range uint64(30) {
		samples := story(after100(0, -12), always(0), sample.Span{})
		backlog := slices.Collect(slices.Chunk(slices.Clone(samples[950:1300]), 10))
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
		for i, message := range backlog {
			copy(samples[950+10*i:], arriving(message, 130*second+sample.Time(10+i)*ms))
		}
		Periodic(samples, period, nil, Terms{})
		bad := slices.DeleteFunc(misdated(samples), func(s Sample) bool { return s.Stamp > epoch+95*second && s.Stamp <= epoch+100*second }) // Both runs have those.
		if len(bad) > 0 {
			t.Errorf("seed %d: %d misdated, from %+v", seed, len(bad), bad[0])
		}
	}
}

func TestAnEqualValueInASecondRunOfOneMessageIsKept(t *testing.T) {
	samples := story(after100(0, -3), always(0), sample.Span{})
	copy(samples[950:], arriving(samples[950:1050], 105*second+10*ms))
	samples[1010].Says = samples[980].Says
	Periodic(samples, period, nil, Terms{})
	if samples[1010].Offset != samples[1011].Offset {
		t.Errorf("got %+v", samples[1010])
	}
}

func TestASecondSenderIsNoStepBack(t *testing.T) {
	samples := story(always(0), always(20), sample.Span{})
	for i := range samples {
		samples[i].Stamp, samples[i].Says = samples[i].Stamp+50*ms, samples[i].Says+uint64(50*ms)
	}
	samples = append(samples, story(always(0), always(0), sample.Span{})...)
	samples = slices.DeleteFunc(samples, func(s Sample) bool { return s.Arrived > epoch+400*second })
	slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Arrived, b.Arrived) })
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func TestAnAdminsZeroHasLateStampsBelieved(t *testing.T) {
	samples := story(always(0), always(900), sample.Span{})
	Periodic(samples, period, nil, Terms{Clocks: []records.Clock{{At: epoch}}})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func BenchmarkPeriodic(b *testing.B) {
	samples := story(after100(0, -60), always(0), sample.Span{})
	for b.Loop() {
		Periodic(samples, period, nil, Terms{})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(samples)), "ns/sample")
}

// The clock steps back by one flush, just after that began. So what was taken before the step has the lag of what follows.
func TestTheStartOfAFlushStaysBeforeItsStepBack(t *testing.T) {
	samples := story(func(t float64) float64 { return after100(0, -5)(t - 0.25) }, always(0), sample.Span{From: 115 * second, To: 117 * second})
	Periodic(inFlushesOf5(samples), period, nil, Terms{Settled: epoch + 100*second})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func TestAStepBackHasAFirstAnswerAtItsSecondFlush(t *testing.T) {
	samples := inFlushesOf5(story(after100(0, -40), always(0), sample.Span{})[:1100])
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func inFlushesOf5(samples []Sample) []Sample {
	for i := range samples {
		samples[i].Arrived = epoch + (sample.Time(samples[i].Says)+5*second-1)/(5*second)*5*second
	}
	return samples
}

// A Sparkplug birth states the latest value, and the next message has it again. Its stamp follows on from the first run too.
func TestASampleThatIsSentAheadOfItsSecondRunCountsOnce(t *testing.T) {
	samples := story(after100(0, -5), always(0), sample.Span{From: 100 * second, To: 104 * second})
	copy(samples[1000:], arriving(samples[1000:1011], 105*second+600*ms))
	samples = slices.Insert(samples, 1000, arriving(samples[1010:1011], 105*second+110*ms)...)
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func TestARunThatIsTooShortToBeLiveStaysBeforeItsStepBack(t *testing.T) {
	samples := story(after100(0, -5), always(0), sample.Span{From: 80 * second, To: 92 * second})
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

// The fast clock's offset includes a delay, so its run ends a little after the next begins.
func TestAFewSamplesOfAClockThatIsPutRightKeepTheirStamps(t *testing.T) {
	samples := story(after100(12, 0), always(0.5), sample.Span{From: 100*second + 400*ms, To: 115 * second})
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

func TestASampleThatComesAheadOfItsBacklogStays(t *testing.T) {
	samples := story(always(0), always(0), sample.Span{})
	copy(samples, arriving(samples[:610], 61*second))
	birth := Sample{Stamp: epoch + 59*second + 950*ms, Arrived: epoch + 60*second, Says: uint64(60 * second)}
	samples = slices.Insert(samples, 0, birth)
	if Periodic(samples, period, nil, Terms{}); samples[0].Offset != 0 {
		t.Errorf("got %+v", samples[0])
	}
}
