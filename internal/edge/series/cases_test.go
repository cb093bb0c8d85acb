package series

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func since(t sample.Time) time.Duration { return time.Duration(t - t0) }

// describe writes a stretch's first sensor as time=value, with marks for bad (!), restated (r) and stepped (s), and then its holes.
func describe(stretch Stretch) string {
	var words []string
	for _, p := range pointsOf(stretch.Runs, 0) {
		word := fmt.Sprint(since(p.Time), "=", p.Value)
		for i, marked := range []bool{p.Quality&sample.Bad != 0, p.Quality&sample.Restated != 0, p.Incarnation == sample.Stepped} {
			if marked {
				word += "!rs"[i : i+1]
			}
		}
		words = append(words, word)
	}
	return strings.Join(append(words, describeHoles(stretch)...), " ")
}

func describeHoles(stretch Stretch) []string {
	var words []string
	for _, h := range stretch.Holes {
		what := string(h.Reason)
		if h.Some {
			what = "some"
		} else if h.Open {
			what = "open"
		}
		words = append(words, fmt.Sprintf("%s(%v,%v]", what, since(h.Span.From), since(h.Span.To)))
	}
	return words
}

func expect[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func (s *story) expectHoles(t *testing.T, span sample.Span, want ...string) {
	t.Helper()
	expect(t, fmt.Sprint(describeHoles(s.read(span))), fmt.Sprint(want))
}

// steady sends each sample in a span at once.
func (s *story) steady(from, to, step sample.Time) {
	for t := from + step; t <= to; t += step {
		s.send(t, says(t, 1))
	}
}

func TestTwoChangesInOneTimestampAndTheirResend(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 0))
	s.send(second, says(second, 1), says(second, 0))
	resend := *s.send(2*second, says(second, 1), says(second, 0))
	expect(t, describe(s.read(between(0, 2*second))), "1s=1 1.000000001s=0 2s=0r")
	for _, p := range pointsOf(s.read(between(0, 2*second)).Runs, 0) {
		expect(t, p.Time-p.Offset, t0+second)
	}
	news, _ := News(s.entries[:2], &resend, s.shape)
	expect(t, news.Empty(), true)
}

func TestGoodBadGoodWithOneValueAndTime(t *testing.T) {
	s := story{shape: switches}
	for i, quality := range []sample.Quality{0, 0, sample.Bad, sample.Bad, 0} {
		s.send(sample.Time(i)*ms, Reading{Time: t0, Value: 200, Quality: quality})
	}
	expect(t, describe(s.read(between(-1, second))), "0s=200 2ms=200! 4ms=200 1s=200r")
	expect(t, Latest(s.entries, s.shape)[0].Time, t0+4*ms)
}

func TestAStepBackKeepsBothRuns(t *testing.T) {
	for step, want := range map[sample.Time]string{
		200 * ms: "100ms=1 200ms=1 200.000001ms=2s 300ms=1 300.000001ms=2s 400ms=2",
		230 * ms: "100ms=1 170ms=2s 200ms=1 270ms=2s 300ms=1 370ms=2",
	} {
		s := story{shape: tenHertz}
		s.steady(0, 300*ms, 100*ms)
		for t := 400 * ms; t <= 600*ms; t += 100 * ms {
			s.send(t, says(t-step, 2))
		}
		expect(t, describe(s.read(between(50*ms, 400*ms))), want)
	}
}

func TestAResendOfBothRunsAddsNothing(t *testing.T) {
	s := story{shape: tenHertz}
	sent := []Reading{says(-100*ms, 1), says(0, 2), says(100*ms, 3), says(0, 4), says(100*ms, 5)}
	for i, r := range slices.Concat(sent, sent[1:]) {
		s.send(sample.Time(i)*100*ms, r)
	}
	expect(t, describe(s.read(between(-ms, 150*ms))), "0s=2 1ns=4s 100ms=3 100.000001ms=5s")
}

func TestAPeriodicSampleMayReturnAtOneTime(t *testing.T) {
	rounded, failing := story{shape: tenHertz}, story{shape: tenHertz}
	rounded.send(-second, says(-second, 1))
	for i, quality := range []sample.Quality{0, sample.Bad, 0} {
		rounded.send(sample.Time(i)*100*ms, says(0, float64(i%2)))
		failing.send(sample.Time(i)*100*ms, Reading{Time: t0 + ms, Value: 7, Quality: quality})
	}
	expect(t, describe(rounded.read(between(-1, 2))), "0s=0 1ns=1s 2ns=0s")
	expect(t, describe(failing.read(between(0, 2*ms))), "1ms=7 1.000001ms=7!s 1.000002ms=7s")
}

func TestOneFarmTimeFromTwoSourceTimesIsNoResend(t *testing.T) {
	s := story{shape: tenHertz}
	for _, offset := range []sample.Time{-second, -2 * second, -second} {
		s.send(0, Reading{Time: t0 - offset, Offset: offset, Value: 1})
	}
	expect(t, describe(s.read(between(-ms, ms))), "0s=1 1ns=1s")
}

func TestABacklogFillsItsHole(t *testing.T) {
	s := story{shape: tenHertz}
	s.steady(-second, 0, 100*ms)
	s.steady(300*ms, second, 100*ms)
	s.expectHoles(t, between(0, second), "open(50ms,350ms]")
	backlog := *s.send(5*second, says(100*ms, 2), says(200*ms, 2), says(300*ms, 2))
	expect(t, describe(s.read(between(0, 400*ms))), "100ms=2 200ms=2 300ms=2 400ms=1")
	news, replaces := News(s.entries[:len(s.entries)-1], &backlog, s.shape)
	expect(t, news, between(50*ms, 350*ms))
	expect(t, replaces, false)

	heard := tell(s.shape, s.read(between(0, 400*ms)), s.read(between(4*second, 6*second))).Heard[0]
	expect(t, slices.Equal(heard, []sample.Time{t0 + 400*ms, t0 + 5*second}), true)
	expect(t, s.read(between(400*ms, second)).HeardApart, false)
}

func TestABirthsOldSampleIsKeptButEndsNoSilence(t *testing.T) {
	s := story{shape: tenHertz}
	s.send(0, says(0, 1))
	s.send(5*second, Reading{Time: t0, Value: 1, Mode: Last})
	s.send(6*second, Reading{Time: t0 + 100*ms, Value: 2, Mode: Last})
	got := tell(s.shape, s.read(between(-second, 10*second)))
	expect(t, len(got.Samples[0]), 2)
	expect(t, slices.Equal(got.Heard[0], []sample.Time{t0}), true)
}

func TestJitterIsNoLossButOneMissingSampleIs(t *testing.T) {
	s := story{shape: tenHertz}
	for n := range sample.Time(100) {
		if n != 50 {
			s.send(n*100*ms, says(n*100*ms+(n%2*60-30)*ms, 1))
		}
	}
	s.expectHoles(t, between(second, 9*second), "open(4.98s,5.08s]")
}

func TestALossAmidJitterMakesNoSecondOne(t *testing.T) {
	s := story{shape: tenHertz}
	jitter := map[sample.Time]sample.Time{49: 20 * ms, 51: -20 * ms, 57: -26 * ms, 58: 26 * ms}
	for n := range sample.Time(100) {
		if n != 50 {
			s.send(n*100*ms, says(n*100*ms+jitter[n], 1))
		}
	}
	s.expectHoles(t, between(second, 9*second), "open(4.97s,5.03s]")
}

func TestASensorThatIsSlowerThanDeclared(t *testing.T) {
	s := story{shape: tenHertz}
	s.steady(-10*second, 10*second, second)
	s.steady(11*second, 20*second, second)
	s.expectHoles(t, between(0, 20*second), "open(10.5s,11.95s]")
}

func TestBirthsTeachNoPace(t *testing.T) {
	s := story{shape: tenHertz}
	for at := sample.Time(0); at <= 10*second; at += 2 * second {
		s.send(at, Reading{Time: t0 + at, Value: 1, Mode: Last})
	}
	s.expectHoles(t, between(6*second, 10*second), "open(6.05s,7.95s]", "open(8.05s,9.95s]")
}

func TestTenMinuteData(t *testing.T) {
	const step = 10 * sample.Minute
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: step}}
	s.steady(-step, step, step)
	s.steady(2*step, 3*step, step)
	s.expectHoles(t, between(0, 4*step), "open(19m58s,20m2s]", "open(39m58s,40m0s]")
	s.expectHoles(t, between(step/2, step/2+sample.Minute))

	feed := NewFeed(s.shape, s.entries[:2], t0+step)
	stretch, _ := feed.Take(t0+step+sample.Minute, false)
	expect(t, stretch.Span, between(step, step+sample.Minute-trail))
}

func TestAFirstValueStampedAnHourAgo(t *testing.T) {
	s := story{shape: switches}
	s.send(0, Reading{Time: t0, Mode: Follow})
	s.live(2*second, between(0, 2*second), 1)
	first := *s.send(2*second, says(-sample.Hour, 7))
	expect(t, describe(s.read(between(0, 3*second))), "1s=7r 2s=7r open(2s,3s]")
	news, replaces := News(s.entries[:2], &first, s.shape)
	expect(t, news, sample.Span{From: t0 - sample.Hour - 1, To: sample.Forever})
	expect(t, replaces, false)
}

func TestBatchHolesAndTheirReasons(t *testing.T) {
	s := story{shape: tenHertz}
	s.batch(second, between(0, second), 1, "")
	s.batch(3*second, between(2*second, 3*second), 1, "")
	s.batch(sample.Hour, between(sample.Hour-second, sample.Hour), 1, records.SourceDropped)
	s.expectHoles(t, between(0, 5*second), "open(1s,2s]", "source_dropped(3s,5s]")

	feed := NewFeed(s.shape, s.entries, t0)
	stretch, _ := feed.Take(t0+second, false)
	expect(t, stretch.Span, between(0, second))
	expect(t, &stretch.Runs[0], &s.entries[0].Data[len(s.entries[0].Data)/2])
	feed.Add(s.batch(2*second, between(second, 2*second), 1, ""))
	stretch, _ = feed.Take(t0+2*second, false)
	expect(t, stretch.Span, between(second, sample.Hour))
}

func TestBatchesThatOverlap(t *testing.T) {
	s := story{shape: tenHertz}
	s.batch(0, between(0, 200*ms), 1, "")
	s.batch(ms, between(100*ms, 300*ms), 1, "") // In part a resend.
	s.batch(2*ms, between(200*ms, 400*ms), 2, "")
	var got []string
	for _, p := range pointsOf(s.read(between(0, second)).Runs, 0) {
		got = append(got, fmt.Sprint(since(p.Time), " ", p.Incarnation, ":", p.Seq-uint64(t0/(100*ms))))
	}
	expect(t, strings.Join(got, ", "), "100ms 1:1, 200ms 1:2, 300ms 1:3, 300.000001ms 2:3, 400ms 2:4")
}

// gateway sends one sensor's samples, ten a second.
type gateway struct {
	flush, delay sample.Time
	offline      sample.Span // Since t0.
	newestFirst  bool        // It sends each flush a second at a time, from its end.
	buffer       []Reading
}

// empty returns the messages of a flush.
func (g *gateway) empty() (messages [][]Reading) {
	messages = [][]Reading{g.buffer}
	if g.newestFirst {
		messages = slices.Collect(slices.Chunk(g.buffer, 10))
		slices.Reverse(messages)
	}
	g.buffer = nil
	return messages
}

// play runs gateways, one for each sensor, through a feed. It returns the last time at which the feed left a hole.
func play(length sample.Time, gateways ...*gateway) (feed *Feed, lastHole sample.Time) {
	s := story{shape: Shape{Kind: kind, Sensors: len(gateways), Period: 100 * ms}}
	feed = NewFeed(s.shape, nil, t0)
	for t := 100 * ms; t <= length; t += 100 * ms {
		for sensor, g := range gateways {
			g.buffer = append(g.buffer, Reading{Time: t0 + t - g.delay, Sensor: uint16(sensor)})
			if t%max(g.flush, 100*ms) == 0 && !g.offline.Has(t) {
				for _, message := range g.empty() {
					feed.Add(s.send(t, message...))
				}
			}
			if stretch, _ := feed.Take(t0+t, true); len(stretch.Holes) > 0 {
				lastHole = t
			}
		}
	}
	return feed, lastHole
}

func TestAFeedLearnsHabits(t *testing.T) {
	for name, c := range map[string]struct {
		gateways             []*gateway
		behind, lag, settles sample.Time
	}{
		"a moment in two messages":    {[]*gateway{{}, {}}, 0, 0, 100 * ms},
		"a flush every 10 s":          {[]*gateway{{flush: 10 * second}}, 0, 9900 * ms, 30 * second},
		"a flush sent newest first":   {[]*gateway{{flush: 5 * second, newestFirst: true}}, 0, 4900 * ms, 20 * second},
		"a second gateway, every 5 s": {[]*gateway{{}, {flush: 5 * second}}, 0, 4900 * ms, 15 * second},
		"a steady delay":              {[]*gateway{{delay: 20 * second}}, 20*second - 50*ms, 20 * second, 30 * second},
		"a delay, and then silence":   {[]*gateway{{delay: 20 * second, offline: sample.Span{From: 50 * second, To: sample.Forever}}}, 2 * second, 20 * second, sample.Minute},
		"one backlog":                 {[]*gateway{{offline: sample.Span{From: 10 * second, To: 40 * second}}}, 0, 0, 40 * second},
		"a sensor that stops":         {[]*gateway{{}, {offline: sample.Span{From: 10 * second, To: sample.Forever}}}, 0, 0, sample.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			feed, lastHole := play(sample.Minute, c.gateways...)
			expect(t, t0+sample.Minute-feed.Through(), c.behind)
			expect(t, feed.Lag(), c.lag)
			if lastHole > c.settles {
				t.Errorf("it still left a hole after %v", time.Duration(lastHole))
			}
		})
	}
}

func TestAGapThatItsSourceHasGoneBeyondIsWaitedForOnlyBriefly(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: 100 * ms}}
	feed := NewFeed(s.shape, nil, t0)
	send := func(from, to sample.Time) {
		var readings []Reading
		for at := from + 100*ms; at <= to; at += 100 * ms {
			readings = append(readings, says(at, 1))
		}
		feed.Add(s.send(to, readings...))
		feed.Take(t0+to, true)
	}
	for at := sample.Time(0); at < 40*second; at += 10 * second { // Backlogs, which teach it patience.
		send(at, at+10*second)
	}
	send(41*second, 42*second)
	expect(t, since(feed.Through()).Truncate(time.Second), 40*time.Second)
	feed.Take(t0+42*second+500*ms, true)
	expect(t, since(feed.Through()).Truncate(time.Second), 42*time.Second)
}

func TestAChangeNeverWaits(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 0), Reading{Time: t0, Mode: Follow})
	s.live(second, between(0, second), 1)
	feed := NewFeed(s.shape, s.entries, t0)
	stretch, _ := feed.Take(t0+1900*ms, true)
	expect(t, describe(stretch), "1s=0r")
	expect(t, feed.Through(), t0+second)
	feed.Add(s.send(2500*ms, says(2500*ms, 1)))
	stretch, _ = feed.Take(t0+2500*ms, true)
	expect(t, describe(stretch), "2s=0r 2.5s=1")
}

func TestAFastClockDelaysNothing(t *testing.T) {
	const ahead, now = 1900 * ms, 10 * second
	for name, c := range map[string]struct {
		shape Shape
		send  func(s *story, lead sample.Time)
	}{
		"a change":       {switches, func(s *story, lead sample.Time) { s.send(now, says(now+lead, 1)) }},
		"a value stands": {switches, func(s *story, lead sample.Time) { s.send(0, says(lead, 1)) }},
		"a value is followed": {switches, func(s *story, lead sample.Time) {
			s.send(0, says(0, 1), Reading{Time: t0, Mode: Follow})
			s.live(now, between(0, now+lead), 0)
		}},
		"silence":            {tenHertz, func(s *story, lead sample.Time) { s.send(0, says(lead, 1)) }},
		"silence of batches": {tenHertz, func(s *story, lead sample.Time) { s.batch(0, between(-second, lead), 1, "") }},
	} {
		t.Run(name, func(t *testing.T) {
			through := func(lead sample.Time) sample.Time {
				s := story{shape: c.shape}
				c.send(&s, lead)
				feed := NewFeed(s.shape, s.entries, t0-second)
				feed.Take(t0+now, true)
				return feed.Through()
			}
			expect(t, since(through(ahead)), since(through(0)+ahead))
		})
	}
}
