package series

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var legA, legB = LegOf(1), LegOf(2)

func on(leg Leg, r Reading) Reading {
	r.SetLeg(leg)
	return r
}

func valuesOf(points []sample.Point) (values []float64) {
	for _, p := range points {
		if p.Quality&sample.Restated == 0 {
			values = append(values, p.Value)
		}
	}
	return values
}

func TestATwinsChangesOfOneTime(t *testing.T) {
	fresh := LegOf(3).AsNew()
	for name, c := range map[string]struct {
		legs   []Leg
		values []float64
		want   string
	}{
		"one leg lags":                   {[]Leg{legA, legA, legB, legB}, []float64{1, 0, 1, 0}, "[1 0]"},
		"one leg has a return":           {[]Leg{legA, legA, legA, legB}, []float64{1, 0, 1, 1}, "[1 0 1]"},
		"the leading leg ends":           {[]Leg{legA, legA, legB, legB, legB}, []float64{1, 0, 1, 0, 1}, "[1 0 1]"},
		"the lagging leg sends again":    {[]Leg{legA, legA, legB, legB, legB}, []float64{1, 0, 1, 1, 0}, "[1 0]"},
		"a leg lacks the start":          {[]Leg{legA, legA, legA, legB, legB}, []float64{1, 2, 3, 2, 3}, "[1 2 3]"},
		"the legs differ":                {[]Leg{legA, legA, legB, legB}, []float64{1, 2, 1, 3}, "[1 2 3]"},
		"a leg goes on under a new name": {[]Leg{legA, legA, fresh, legB, legB, legB}, []float64{1, 0, 1, 1, 0, 1}, "[1 0 1]"},
		"and the other is down":          {[]Leg{legA, legA, fresh}, []float64{1, 0, 1}, "[1 0 1]"},
		"two new legs keep in step":      {[]Leg{legA.AsNew(), fresh, fresh, legA.AsNew()}, []float64{1, 1, 0, 0}, "[1 0]"},
	} {
		s := story{shape: switches}
		for i, value := range c.values {
			s.send(second+sample.Time(i)*100*ms, on(c.legs[i], says(second, value)))
		}
		if got := fmt.Sprint(valuesOf(pointsOf(s.read(between(0, 2*second-1)).Runs, 0))); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestALaggingLegDoesNotEndOrRepeatAFailure(t *testing.T) {
	lone, twin := story{shape: switches}, story{shape: switches}
	for i, quality := range []sample.Quality{0, sample.Bad, 0, sample.Bad} {
		r := Reading{Time: t0, Value: 200, Quality: quality}
		lone.send(sample.Time(i)*200*ms, r)
		twin.send(sample.Time(i)*200*ms, on(legA, r))
		twin.send(sample.Time(i)*200*ms+500*ms, on(legB, r))
	}
	expect(t, describe(twin.read(between(-1, 2*second))), describe(lone.read(between(-1, 2*second))))
}

// Each leg cuts the same samples its own way, lags, sends some messages twice, and one may end early.
func TestATwinsRoundedSamplesCountOnce(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := story{shape: []Shape{switches, tenHertz}[seed%2]}
		var truth []Reading
		var want []float64
		for i, value := 0, 0; i < 30; i++ {
			value = (value + 1 + rng.IntN(2)) % 3
			truth, want = append(truth, says(sample.Time(1+i/10)*second, float64(value))), append(want, float64(value))
		}
		for leg, end := range map[Leg]int{legA: len(truth), legB: len(truth) - rng.IntN(2)*rng.IntN(len(truth))} {
			rng := rand.New(rand.NewPCG(seed, uint64(leg)))
			arrived := second
			for from := 0; from < end; {
				var message []Reading
				for _, r := range truth[from:min(end, from+1+rng.IntN(4))] {
					message = append(message, on(leg, r))
				}
				if looksResent(truth[:from], message) {
					message = message[:1]
				}
				from += len(message)
				for range 1 + rng.IntN(5)/4 {
					arrived = max(arrived+1, second+sample.Time(from)*100*ms) + sample.Time(rng.IntN(400))*ms
					s.send(arrived, message...)
				}
			}
		}
		slices.SortFunc(s.entries, func(a, b log.Entry) int { return byArrival(arrivalOf(&a), arrivalOf(&b)) })
		check := func(how string, g *group, want []float64) {
			var got []float64
			for _, l := range g.sensors[0].kept {
				got = append(got, l.Value)
			}
			if got = got[max(0, len(got)-len(want)):]; !slices.Equal(got, want) || len(want) == len(truth) && len(g.sensors[0].kept) != len(want) {
				t.Fatalf("seed %d, %s: %d samples, which end in %v, want %v", seed, how, len(g.sensors[0].kept), got, want)
			}
		}
		check("at once", gather(s.entries, s.shape), want)
		for _, how := range []string{"as they came", "in any order"} {
			g := &group{shape: s.shape}
			order := slices.Clone(s.entries)
			if how == "in any order" {
				rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			}
			for i := range order {
				g.addAll(order[i : i+1])
			}
			check(how, g, want)
		}
		if s.shape.OnChange {
			cut := len(s.entries) - 1 - rng.IntN(6)
			carry := log.Entry{Form: log.Field, Flags: log.Changes | log.Carry, Kinds: sample.KindsOf(kind), Data: Carry(s.entries[:cut], s.shape, t0+4*second)}
			g := gather(append([]log.Entry{carry}, s.entries[cut:]...), s.shape)
			check("from a carry", g, want[20:])
			expect(t, len(g.sensors[0].keptAt(t0+3*second)), 10)
		}
	}
}

// looksResent reports whether a message begins as the samples before it end. A lone gateway's is then taken for a resend too.
func looksResent(before, message []Reading) bool {
	for n := 1; n <= min(len(before), len(message)); n++ {
		if slices.EqualFunc(before[len(before)-n:], message[:n], isSameSample) {
			return true
		}
	}
	return false
}

func TestALegIsStoredWhereAnEarlierReleaseDoesNotLook(t *testing.T) {
	r := on(legA.AsNew(), Reading{Time: t0, Value: 1, Status: 7, Guess: IsNew})
	expect(t, r.reader(), uint64(IsNew)<<48)
	expect(t, slices.Collect(Readings(AppendReadings(nil, []Reading{r})))[0], r)
}

// The other leg's end may be logged already, beyond what News reads.
func TestTheEndOfOneLegsConnectionIsNewsWhileTheOtherStands(t *testing.T) {
	s := story{shape: switches}
	of := func(leg uint32, t sample.Time, mode Mode) Reading {
		r := Reading{Time: t0 + t + 1, Gateway: 1, Catalog: uint32(LegOf(leg)), Mode: mode}
		if mode == Doubt {
			r.Value = float64(t / ms)
		}
		return r
	}
	on := says(0, 1)
	on.Gateway = 1
	s.send(0, on, of(1, 0, Affirm), of(2, 0, Affirm))
	end := s.send(10*second, of(1, 10*second, Doubt))
	s.expectHoles(t, between(0, 20*second), "")
	news, _ := News(s.entries[:1], end, s.shape)
	expect(t, news.To, sample.Forever)
}

// Its first primary had kept it in order behind the other leg's, and the next has logged it as it came.
func TestAnEntryWithTwoArrivalsCountsOnce(t *testing.T) {
	s := story{shape: tenHertz}
	var message []Reading
	for value := range 9 {
		message = append(message, says(second, float64(value)))
		message[value].SetLeg(LegOf(1))
	}
	id := s.send(2*second, message...).ID
	s.send(2*second+ms, message...).ID = id
	if kept := len(pointsOf(s.read(between(0, 2*second)).Runs, 0)); kept != 9 {
		t.Errorf("it has %d of 9 samples", kept)
	}
}

// After a step back, one leg's second run could otherwise lead on to the other's first.
func TestTwoLegsOfOneInstantAreDatedAsTwoMessages(t *testing.T) {
	s := story{shape: tenHertz}
	for leg := range uint32(2) {
		r := says(second, float64(leg))
		r.SetLeg(LegOf(leg))
		s.send(2*second, r)
	}
	c := newCorrector(s.entries, Lineages{}, dating.Terms{}, t0+3*second)
	if samples, _ := c.read(tenHertz).unpack(0, 1); samples[0][0].Arrived >= samples[0][1].Arrived {
		t.Errorf("they came together: %+v", samples[0])
	}
}

// One leg's edge fails. It goes on at another with newer samples, and then resends the older ones, cut otherwise.
func TestALegThatResendsOutOfTurnGoesByOneWithJustTheWholeSecond(t *testing.T) {
	for _, first := range []uint32{0, 1} {
		s := story{shape: tenHertz}
		send := func(leg uint32, arrived sample.Time, values ...float64) {
			var message []Reading
			for _, value := range values {
				message = append(message, says(second, value))
				if value < 0 {
					message[0].Time -= second
				}
				message[len(message)-1].SetLeg(LegOf(leg))
			}
			s.send(2*second+arrived*ms, message...).ID.Taker = uint64(leg) * uint64(1+arrived/500)
		}
		send(0, 1+sample.Time(first), -1, 0, 1, 2)
		send(1, 2-sample.Time(first), -1, 0, 1, 2)
		send(0, 400, 3, 4)
		send(1, 500, 3, 4)
		send(0, 600, 5, 6, 7, 8, 9)
		send(1, 700, -1, 0, 1)
		send(1, 710, 2, 5)
		send(1, 720, 6, 7, 8, 9)
		points := pointsOf(s.read(between(second-1, 2*second-1)).Runs, 0)
		if len(points) != 10 || !slices.IsSortedFunc(points, func(a, b sample.Point) int { return int(a.Value - b.Value) }) {
			t.Errorf("the second has %+v", points)
		}
	}
}

// The gateway has only heartbeats, and one leg is 10 s behind. Its copy of the last change but one comes after the last.
func TestALaggingLegsCopyLeavesTheOrderOfChangesKnown(t *testing.T) {
	for leg, wantsMark := range map[Leg]bool{LegOf(2) | laggingLeg: false, LegOf(1): true} {
		s := story{shape: switches}
		s.send(0, Reading{Time: t0, Gateway: 7, Mode: Follow})
		s.live(30*second, between(0, 30*second), 7)
		on, off := says(5*second, 1), says(8*second, 0)
		on.Gateway, off.Gateway = 7, 7
		on.SetLeg(LegOf(1))
		off.SetLeg(LegOf(1))
		s.send(5*second, on)
		s.send(8*second, off)
		on.Traits = lastvalue.Unguided
		on.SetLeg(leg)
		s.send(15*second, on)
		isMark := func(c records.Caveat) bool { return c.Unsure == records.OrderUnknown }
		if got := s.read(between(16*second, 17*second)).Caveats; slices.ContainsFunc(got, isMark) != wantsMark {
			t.Errorf("after leg %x, the caveats are %+v", leg, got)
		}
	}
}
