package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// firstOffset plays samples to a Watch, and returns the first offset that one of its looks gives the newest, or zero.
func firstOffset(samples []Sample) sample.Time {
	w, first := Watch{Period: period}, 0
	for i, s := range samples[:len(samples)-1] {
		next := samples[i+1]
		if next.Arrived == s.Arrived && w.Continues(s.Stamp, next.Stamp) {
			continue
		}
		w.Add(Sent{First: samples[first].Stamp, Last: s.Stamp, Arrived: s.Arrived, Says: s.Says}, s.Arrived)
		if first = i + 1; next.Arrived == s.Arrived {
			continue
		}
		if settled, look := w.Check(nil, s.Arrived); look {
			Periodic(samples[:first], period, nil, Terms{Settled: settled})
		}
		if samples[i].Offset != 0 {
			return samples[i].Offset
		}
	}
	return 0
}

// The backlog's first messages follow on, so they are settled. Their delay is not one that the gateway can catch up with.
func TestAStepBackInASlowBacklogStaysInDoubtUntilItIsLive(t *testing.T) {
	for _, size := range []int{10, 20, 24, 25} {
		for cutAt := 80 * second; cutAt < 100*second; cutAt += second {
			samples, now := story(after100(0, -12), always(0), sample.Span{}), sample.Time(0)
			for message := range slices.Chunk(samples, size) {
				due := sample.Time(message[len(message)-1].Says) + 10*ms
				if due > cutAt {
					due = max(due, cutAt+70*second)
				}
				now = max(now+400*ms, due)
				copy(message, arriving(message, now))
			}
			if got := firstOffset(samples); distance(got, 12*second) > steadyWithin {
				t.Errorf("with messages of %d samples, and an outage from %v s, the offset is %v s", size, cutAt.Seconds(), got.Seconds())
			}
		}
	}
}

// Until the sensor is live, its clock may have stepped in the backlog, and any gap may be where some of that belongs.
func TestSnapshotsWaitForAShuffledBacklog(t *testing.T) {
	w := Watch{Period: period}
	add := func(last, now sample.Time) {
		w.Add(Sent{First: epoch + last - second + period, Last: epoch + last, Arrived: epoch + now}, epoch+now)
		w.Check(nil, epoch+now)
	}
	add(10*second, 10*second)
	add(11*second, 11*second)
	add(100*second, 100*second)
	for n := sample.Time(1); n <= 20; n++ {
		add((20+n*37%50)*second, (100+n)*second)
	}
	if _, until := w.Doubt(); until <= epoch+120*second {
		t.Errorf("they wait until %v s", (until - epoch).Seconds())
	}
}

// A backlog was logged before the watch began, and its clock has stepped back in that.
func TestSnapshotsWaitUntilASensorThatBeginsLateIsLive(t *testing.T) {
	w := Watch{Period: period}
	for now := epoch; now <= epoch+15*second; now += second {
		w.Add(Sent{First: now - 13*second + period, Last: now - 12*second, Arrived: now}, now)
		w.Check(nil, now)
		if hole, until := w.Doubt(); hole.Empty() == (until > now) {
			t.Errorf("after %v s, the doubt is %v, and they wait until %v", (now - epoch).Seconds(), hole, until)
		}
	}
	if hole, _ := w.Doubt(); !hole.Empty() {
		t.Error("the doubt has not ended")
	}
}

// flush gives a watch some stamps that come at one time. All count from the epoch.
func flush(w *Watch, now sample.Time, stamps ...sample.Span) {
	for _, s := range stamps {
		w.Add(Sent{First: epoch + s.From + period, Last: epoch + s.To, Arrived: epoch + now, Says: uint64(now)}, epoch+now)
	}
	w.Check(nil, epoch+now)
}

// The clock steps back by two flushes, so the second run leads up to the first's last piece.
func TestADoubtOutlastsASecondRunThatLooksLikeAResend(t *testing.T) {
	w := &Watch{Period: period}
	flush(w, 50*second, sample.Span{From: 45 * second, To: 50 * second})
	flush(w, 55*second, sample.Span{From: 50 * second, To: 55 * second})
	flush(w, 60*second, sample.Span{From: 49800 * ms, To: 50 * second}, sample.Span{From: 55 * second, To: 59800 * ms})
	flush(w, 65*second, sample.Span{From: 50 * second, To: 55 * second})
	if hole, _ := w.Doubt(); hole.Empty() {
		t.Error("it has ended")
	}
}

func TestSnapshotsWaitAgainWhenADoubtedSourceReturnsLate(t *testing.T) {
	w := &Watch{Period: period}
	flush(w, 45*second, sample.Span{From: 44 * second, To: 45 * second})
	flush(w, 46*second, sample.Span{From: 5 * second, To: 6 * second})
	flush(w, 117*second, sample.Span{From: 6 * second, To: 50 * second})
	if _, until := w.Doubt(); until <= epoch+117*second {
		t.Errorf("they wait until %v s", (until - epoch).Seconds())
	}
}

// A fast clock's backlog showed only part of its error, just before the watch began. Takers have the whole of it since.
func TestADoubtEndsThoughTwoOffsetsFitItsClock(t *testing.T) {
	clocks := []records.Clock{{Sensors: []records.SensorID{0}, Offset: -3300 * ms, At: epoch}, {Sensors: []records.SensorID{0}, Offset: -5 * second, At: epoch + 31*second}}
	w := Watch{Period: period}
	add := func(last, now sample.Time) {
		w.Add(Sent{First: epoch + last - second + period, Last: epoch + last, Arrived: epoch + now, Offset: -5 * second}, epoch+now)
		w.Check(clocks, epoch+now)
	}
	for last := 33 * second; last < 100*second; last += second {
		add(last, max(last-5*second, 32*second))
	}
	if hole, _ := w.Doubt(); !hole.Empty() {
		t.Error("it is in doubt after a minute on time")
	}
}

func TestADoubtEndsIfItsWatchHasMissedTheStep(t *testing.T) {
	for _, hadEarlier := range []bool{false, true} {
		clocks, w := []records.Clock{{Sensors: []records.SensorID{0}, Offset: 5 * second, At: epoch + 45*second}}, Watch{Period: period}
		if hadEarlier {
			w.Recall(Sent{First: epoch + 30*second, Last: epoch + 30*second, Arrived: epoch + 30*second})
		}
		for last := 52 * second; last < 120*second; last += second {
			now := epoch + max(last+5*second, 62*second)
			w.Add(Sent{First: epoch + last - second + period, Last: epoch + last, Arrived: now, Offset: 5 * second}, now)
			w.Check(clocks, now)
			if hole, _ := w.Doubt(); last >= 100*second && hole.Empty() != (!hadEarlier || last > 110*second) {
				t.Fatalf("with an earlier sample (%t), the doubt at %v s is %v", hadEarlier, last.Seconds(), hole)
			}
			if last == 110*second {
				w.Overrule(now)
			}
		}
	}
}

// Its clock was a minute fast, and is put right just before an outage.
func TestTheFirstSampleOfAClockThatIsPutRightIsNoBacklog(t *testing.T) {
	w := Watch{Period: period}
	w.Add(Sent{First: epoch + 61*second, Last: epoch + 65*second, Arrived: epoch + 5*second, Offset: -60 * second}, epoch+5*second)
	w.Add(Sent{First: epoch + 5*second + period, Last: epoch + 6*second, Arrived: epoch + 6*second, Offset: -60 * second}, epoch+6*second)
	if hole, _ := w.Doubt(); hole.Empty() || w.DoubtsABacklog() {
		t.Errorf("it doubts %v, as a backlog: %t", hole, w.DoubtsABacklog())
	}
}

// Its lag wanders with the time from each sample to its gateway's next flush.
func TestASensorThatIsSlowerThanItsGatewayIsLiveAfterAFewSamples(t *testing.T) {
	for _, flush := range []sample.Time{second, 3 * second, 4 * second} {
		for phase := 100 * ms; phase < flush; phase += 700 * ms {
			const step = 10 * second
			w := Watch{Period: step}
			w.Add(Sent{First: epoch - 6*step, Last: epoch - 3*step, Arrived: epoch}, epoch)
			for at := -2 * step; at <= 5*step; at += step {
				came := epoch + max(0, (at+flush-phase)/flush*flush+phase)
				w.Add(Sent{First: epoch + at, Last: epoch + at, Arrived: came}, came)
				w.Check(nil, came)
			}
			if w.DoubtsABacklog() {
				t.Errorf("with a flush every %v s, from %v s, its backlog is in doubt after six live samples", flush.Seconds(), phase.Seconds())
			}
		}
	}
}
