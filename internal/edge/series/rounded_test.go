package series

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Each word is a message: the edge that took it, and its samples of one second. Edges from X on take a twin's second leg.
// A < is a sample of the second before, and a * marks the next as a birth's. A ? for the colon says that the farm has not seen the leg's name.
func TestTheRateTellsCopiesFromReturnsInARoundedTime(t *testing.T) {
	for name, c := range map[string]struct{ messages, want string }{
		"an edge wakes with an old message":        {"F:a F:bcdefghij E:a", "abcdefghij"},
		"and with two":                             {"F:abc F:defghij E:abc E:defghij", "abcdefghij"},
		"and with single samples":                  {"E:a F:b F:c F:d F:e F:b F:g F:h F:i F:j E:b E:c", "abcdebghij"},
		"and in the middle of the second":          {"F:a F:b F:c E:a F:d E:b F:efghij", "abcdefghij"},
		"and with a value that is often steady":    {"F:a F:a F:b F:b F:b F:a F:c F:c F:a F:b E:a E:a E:b", "abacab"},
		"several are resent to another edge":       {"E:a E:b E:c F:b F:c F:d F:e F:f F:g F:b F:i F:j", "abcdefgbij"},
		"or to the same":                           {"E:abc E:defghij E:abc E:defghij", "abcdefghij"},
		"or are cut otherwise":                     {"E:abc E:de E:b E:cd E:efg E:hij", "abcdefghij"},
		"the same edge gets an old message":        {"E:abcdef E:ghij E:abcdef", "abcdefghij"},
		"that has only the second's first sample":  {"E:<a E:bcdefghij E:<a", "abcdefghij"},
		"a resend goes on with new samples":        {"E:<a E:bcdef E:<agbij", "abcdefgbij"},
		"the start is resent after a steady value": {"E:<a E:abcde E:<afhij", "abcdefhij"},
		"or in a second that lacks samples":        {"E:<ab E:cd E:<abe", "abcde"},
		"a leg resends out of turn":                {"E:bcdefghij E:<a X:<a X:bcdefghij", "abcdefghij"},
		"a leg that lacks the start comes first":   {"E:fghij X:<abcdefghij", "abcdefghij"},
		"a birth goes ahead of a backlog":          {"E:a E:*d E:bcde", "abcde"},
		"in its entry, and first":                  {"E:*dabcd E:efghij", "abcdefghij"},
		"a birth has all that is left":             {"E:ab E:*d", "abd"},
		"a value returns at another edge":          {"E:a E:b E:c F:a F:efghij", "abcaefghij"},
		"in a second that lacks samples":           {"E:a E:b E:c F:a F:e", "abcae"},
		"a second has one too many":                {"E:abcdefghij E:b", "abcdefghijb"},
		"two values return":                        {"E:abcd E:cdghij", "abcdcdghij"},
		"on one leg of a twin":                     {"E:abcd E:cdghij X:abcdcdghij", "abcdcdghij"},
		"a leg's first sample was not logged":      {"E:a X:bcdefghij E:bcdefghij Y:a", "abcdefghij"},
		"a second run begins as the first did":     {"E:<a E:bcdefghij E:<a E:klmnopqrs", "abcdefghijaklmnopqrs"},
		"and only one leg shows that at once":      {"E:<a E:bcdefghij X:abcdefghij E:<a E:klmnopqrs X:akl X:mnopqrs", "abcdefghijaklmnopqrs"},
		"and its start is in a longer message":     {"E:<abcdefghij E:<abklmnopqr", "abcdefghijabklmnopqr"},
		"a resend comes before a second run":       {"E:<a E:bcdefghij E:<a E:<klmnopqrst", "abcdefghijklmnopqrst"},
		"several in a second with one too few":     {"E:abcde E:f E:g E:h E:i E:fg E:hi", "abcdefghi"},
		"and a value returns at another edge":      {"E:abcde F:a F:fghi F:fghi", "abcdeafghi"},
		"a leg is muddled, and its twin one short": {"E:a E:b E:c E:d E:d E:e F:f X:<abcdd X:efgh F:abc F:dd F:egh", "abcdefgh"},
		"a resend in a second that lacks samples":  {"E:ab F:ab F:c", "abc"},
		"a new name follows a leg that is ahead":   {"E:a E:bcdef X?bcd X?ef", "abcdef"},
		"and both are new":                         {"E?abcdef X?abc X?def", "abcdef"},
		"and it takes the lead":                    {"E?a E?bcdef X?bcd X?ef X?gbh E?gbh E?i X?i", "abcdefgbhi"},
		"or is far ahead":                          {"E?abc X?a X?bcdefg E?d", "abcdefg"},
		"or sends a message again":                 {"E?abcdef X?bcd X?bcd X?ef", "abcdef"},
		"and the first resends out of turn":        {"E?a E?bcdef X?bcd X?ef X?gbh E?gbhi X?i E?bcd", "abcdefgbhi"},
		"or sends single samples":                  {"E:<abcdefghij X?a X?b X?c", "abcdefghij"},
		"a new name has the whole second":          {"E:<ab X?a X?b X?a X?b X?cdefgh", "ababcdefgh"},
		"a leg goes on under a new name":           {"E:<abc X?b X?d", "abcbd"},
		"and repeats the second's first half":      {"E:<ababa X?b X?a X?b X?a X?b", "ababababab"},
	} {
		s := story{shape: tenHertz}
		for i, word := range strings.Fields(c.messages) {
			var message []Reading
			for at, value := range word[2:] {
				r := says(second, float64(value))
				switch {
				case value == '*':
					continue
				case value == '<':
					r.Time -= second
				case word[at+1] == '*':
					r.Mode = Last
				}
				if strings.Contains(c.messages, "X") {
					r.SetLeg(LegOf(uint32(word[0] / 'X')))
				}
				if word[1] == '?' {
					r.SetLeg(r.leg().AsNew())
				}
				message = append(message, r)
			}
			s.send(2*second+sample.Time(i)*ms, message...).ID.Taker = uint64(word[0])
		}
		for seed := range uint64(20) { // The first has them as they came.
			g, order := &group{shape: s.shape}, slices.Clone(s.entries)
			if seed > 0 {
				rand.New(rand.NewPCG(seed, 0)).Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			}
			for i := range order {
				g.addAll(order[i : i+1])
			}
			for _, stretch := range []Stretch{s.read(between(0, 2*second)), g.read(between(0, 2*second), false)} {
				var got string
				for _, value := range valuesOf(pointsOf(stretch.Runs, 0)) {
					got += fmt.Sprintf("%c", int(value))
				}
				if got != c.want {
					t.Errorf("%s, in order %d: %s, want %s", name, seed, got, c.want)
				}
			}
		}
	}
}

// Both legs are connected to one edge, which logs their messages together.
func TestOneEntryMayHaveBothLegs(t *testing.T) {
	s := story{shape: tenHertz}
	s.send(second, on(legA, says(second, 1)), on(legA, says(second, 2)), on(legB, says(second, 1)), on(legB, says(second, 2)))
	expect(t, fmt.Sprint(valuesOf(pointsOf(s.read(between(0, 2*second)).Runs, 0))), "[1 2]")
}

// One leg comes on time, and has the second's samples from some place on. The other has them all, 20 s later.
func TestALegThatLagsDoesNotMarkWhatCameOnTime(t *testing.T) {
	for _, from := range []int{0, 4} {
		s := story{shape: tenHertz}
		var all []Reading
		for n := range 10 {
			all = append(all, says(10*second, float64(n)))
		}
		send := func(at sample.Time, leg Leg, message []Reading) {
			message = slices.Clone(message)
			for i := range message {
				message[i].SetLeg(leg)
			}
			s.send(at, message...)
		}
		send(10*second+Timely, LegOf(1), all[from:])
		send(30*second, LegOf(2), append([]Reading{says(9*second, 9)}, all...))
		stretch := s.read(between(0, 12*second))
		timely := pointsOf(stretch.Runs, 0)[1+from:]
		expect(t, len(timely), 10-from)
		g := &group{shape: s.shape}
		g.addAll(s.entries)
		if heard := g.hearings(between(9*second, 10*second)); len(heard[0]) != 1 {
			t.Errorf("with those from %d on time, it was heard at %v", from, heard[0])
		}
		for _, c := range stretch.Caveats {
			if c.Timing == records.Unverified && c.Span.To >= timely[0].Time {
				t.Errorf("with those from %d on time, it marks %v", from, c.Span)
			}
		}
	}
}

// The clock steps back within a second, whose two parts then lie 95 ms apart.
func TestASeamSetsNoPaceForRoundedTimes(t *testing.T) {
	s := story{shape: tenHertz}
	for n := range sample.Time(200) {
		r := says(n/10*second, float64(n))
		if n >= 105 {
			r.Time, r.Offset = r.Time-sample.Hour, sample.Hour+95*ms
		}
		s.send(n*100*ms+100*ms, r)
	}
	s.expectHoles(t, between(5*second, 19*second))
}

// The sensor stops at 12 s. One leg has each sample 300 ms late, and the other 1.5 s later still. Their primary logs what WithoutRepeats leaves.
func TestALaggingLegsCopiesOfRoundedTimesAreNotHeard(t *testing.T) {
	const late, lag = 3, 15 // In steps of the sensor's.
	s := story{shape: tenHertz}
	var want []sample.Time
	var logged []*log.Entry
	for now := range sample.Time(150) {
		for leg, n := range []sample.Time{now - late, now - late - lag} {
			if n < 100 || n >= 120 {
				continue
			}
			e := s.send(now*100*ms, on(LegOf(uint32(leg)), says(n/10*second, float64(n%3))))
			if leg == 0 {
				want = append(want, e.Arrived)
			}
			if rest, _, _ := WithoutRepeats(e, logged); rest != nil {
				logged = append(logged, new(*rest))
			}
		}
	}
	g := &group{shape: s.shape}
	s.entries = nil
	for _, e := range logged {
		s.entries = append(s.entries, *e)
	}
	g.addAll(s.entries)
	var heard []sample.Time
	for _, p := range g.hearings(between(0, 20*second))[0] {
		heard = append(heard, p.Time)
	}
	expect(t, fmt.Sprint(heard), fmt.Sprint(want))
	expect(t, len(pointsOf(s.read(between(0, 20*second)).Runs, 0)), 20)
}

// A flush ends within a second. The next comes before the feed goes on without it, or after. In one case, the value has been steady until then.
func TestTheRestOfARoundedSecondIsGivenOrLiesInAHole(t *testing.T) {
	for _, c := range []struct{ cut, steadyThrough sample.Time }{{101, 0}, {105, 0}, {101, 100}, {105, 104}} {
		cut := c.cut
		for _, pause := range []sample.Time{second, 20 * second} {
			s := story{shape: tenHertz}
			f := NewFeed(s.shape, nil, t0)
			var given []sample.Point
			var holes sample.Spans
			advance := func(now sample.Time) {
				stretch, _ := f.Take(t0+now, true)
				given = append(given, pointsOf(stretch.Runs, 0)...)
				for _, hole := range stretch.Holes {
					holes.Put(hole.Span)
				}
			}
			for n := range sample.Time(120) {
				now := n*100*ms + 10*ms
				if n >= cut {
					now += pause
				}
				advance(now)
				f.Add(s.send(now, says(n/10*second, float64(max(n, c.steadyThrough)))))
				advance(now)
			}
			advance(60 * second)
			for _, p := range pointsOf(s.read(between(0, 20*second)).Runs, 0) {
				isGiven := slices.ContainsFunc(given, func(g sample.Point) bool { return g.Time == p.Time })
				if !isGiven && !holes.Meets(sample.Span{From: p.Time - 1, To: p.Time}) {
					t.Errorf("with a pause of %v s before sample %d, sample %v is in no hole", pause.Seconds(), cut, p.Value)
				}
			}
		}
	}
}

// Both legs have the second on time. The clock then steps back over it, and one value comes again.
func TestAFirstRunsCopyDoesNotVouchForTheSameValueInASecond(t *testing.T) {
	s := story{shape: tenHertz}
	send := func(at sample.Time, leg Leg, values ...float64) {
		message := []Reading{on(leg, says(9*second, values[0]))}
		for _, value := range values[1:] {
			message = append(message, on(leg, says(10*second, value)))
		}
		s.send(at, message...)
	}
	for i, leg := range []Leg{legA, legB} {
		send(11*second+sample.Time(i), leg, 50, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	}
	send(25*second, legA, 51, 10, 11, 12, 13, 14, 15, 16, 17, 18, 3)
	stretch := s.read(between(10*second-1, 12*second))
	points := pointsOf(stretch.Runs, 0)
	expect(t, len(points), 20)
	for _, p := range points[10:] {
		if !slices.ContainsFunc(stretch.Caveats, func(c records.Caveat) bool { return c.Timing == records.Unverified && c.Span.Has(p.Time) }) {
			t.Errorf("%v came 15 s late, and has no mark", p.Value)
		}
	}
}

// The sensor has 1 kHz. Its twin's second leg lags, and the first sends one message again out of turn. Some values are steady for a while.
func TestTheFastestSensorsRoundedSamplesAreCounted(t *testing.T) {
	const hz, seconds, most = 1000, 4, 70
	s := story{shape: tenHertz}
	s.shape.Period = second / hz
	var all []Reading
	var want []float64
	for n := range hz * seconds {
		value := float64(n - n%3)
		if all = append(all, says(sample.Time(1+n/hz)*second, value)); n%3 == 0 || n%hz == 0 {
			want = append(want, value)
		}
	}
	send := func(at sample.Time, leg Leg, from int) {
		var message []Reading
		for _, r := range all[from:min(from+most, len(all))] {
			message = append(message, on(leg, r))
		}
		s.send(at, message...)
	}
	for from := 0; from < len(all); from += most {
		at := second + sample.Time(from+most)*ms
		if send(at, legA, from); from%hz > 900 {
			send(at+ms, legA, from-5*most)
		}
		send(at+200*ms, legB, from)
	}
	slices.SortFunc(s.entries, func(a, b log.Entry) int { return byArrival(arrivalOf(&a), arrivalOf(&b)) })
	g := &group{shape: s.shape}
	for i := range s.entries { // As a feed does.
		g.addAll(s.entries[i : i+1])
		g.sensors[0].forget(t0)
	}
	for _, stretch := range []Stretch{s.read(between(0, 6*second)), g.read(between(0, 6*second), false)} {
		if got := valuesOf(pointsOf(stretch.Runs, 0)); !slices.Equal(got, want) {
			t.Errorf("%d samples are kept, want %d", len(got), len(want))
		}
	}
}

// The gateway shifts its times after it has rounded them, so they are shared, but are not whole seconds.
func TestABirthKeepsItsPlaceAmongSamplesOfAnyOneTime(t *testing.T) {
	const at = second + 100*ms
	s, birth := story{shape: tenHertz}, says(at, 2)
	birth.Mode = Last
	s.send(2*second, birth)
	s.send(2*second+ms, says(at, 1), says(at, 2), says(at, 3))
	g := &group{shape: s.shape}
	for i := range s.entries {
		g.addAll(s.entries[i : i+1])
	}
	for _, stretch := range []Stretch{s.read(between(0, 2*second)), g.read(between(0, 2*second), false)} {
		expect(t, fmt.Sprint(valuesOf(pointsOf(stretch.Runs, 0))), "[1 2 3]")
	}
}
