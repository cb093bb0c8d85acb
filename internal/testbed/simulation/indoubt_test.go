package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// hadUnprovedBacklog reports whether a record's field source had sent a backlog before that was saved, and by some time
// had not been live for long since. A farm waits 10 minutes for that, unless the source's times had leapt.
func (a *audit) hadUnprovedBacklog(p *api.Picture, by sample.Time) bool {
	saved := sample.Time(p.Alert.Saved)
	isUnproved := func(s *sensor) bool {
		last := s.unprovedBacklog(saved, by)
		return last != 0 && (last > by-records.LongestDoubt || len(s.leaps(saved, by)) > 0)
	}
	return slices.ContainsFunc(p.Raw, func(part api.Part) bool { return slices.ContainsFunc(a.sensorsOf(part), isUnproved) })
}

// backlogAfter is how late a sample must reach the farm, to be of a backlog.
const backlogAfter = 10 * second

// proving is how long a record may go on doubting a source that is live again.
const proving = 20 * second

// mayHaveLainUnread reports whether a field gateway sent it in time, and had its answer only when it was as old as a backlog.
func (x *reading) mayHaveLainUnread() bool {
	due := min(x.taken, x.stamp) + backlogAfter
	return x.sensor.gateway.protocol != batch && x.sent != 0 && x.sent <= due && x.acked > due
}

// read returns when the farm took it in. A starved edge does that long after the sending, and can't tell it from a backlog.
func (x *reading) read() sample.Time {
	if x.mayHaveLainUnread() && x.firstCame <= x.acked {
		return max(x.arrived(), x.firstCame)
	}
	return x.arrived()
}

// unprovedBacklog returns the last arrival of what the farm had read of a field sensor by one time, over 10 s late.
// It is zero if it had been live for long since, by another time.
func (s *sensor) unprovedBacklog(sent, by sample.Time) (last sample.Time) {
	live := s.longLive()
	isBacklog := func(x *reading) bool {
		return x.sent != 0 && x.sent <= sent && x.read() > min(x.taken, x.stamp)+backlogAfter && !live[x]
	}
	for _, x := range s.readings {
		if isBacklog(x) && x.read() <= sent {
			last = max(last, x.read())
		}
	}
	// A Sparkplug node's acknowledgement comes a second after its message, so that of the backlog's own end is later than last too.
	proves := func(x *reading) bool { return x.isPrompt() && x.acked > last && x.acked < by-proving && !isBacklog(x) }
	if s.gateway.protocol == batch || slices.ContainsFunc(s.readings, proves) {
		return 0
	}
	return last
}

// longLive returns the samples that ended 40 s in which each was prompt, and their clock had one error. However slow that is, they are no backlog.
// If it is over 10 minutes slow, and its gateway has spent over a quarter of those 40 s waiting for the farm, a backlog would keep
// one lag too. With the time of proving, that takes the manual's 100 s.
func (s *sensor) longLive() map[*reading]bool {
	const usually, ifPaced = 40 * second, 100*second - proving
	var waited sample.Spans
	long := usually
	live := map[*reading]bool{}
	var first, before *reading
	for _, x := range slices.SortedStableFunc(slices.Values(s.readings), func(x, y *reading) int { return cmp.Compare(x.taken, y.taken) }) {
		pauses := before != nil && !s.kind.OnChange && (x.taken-before.taken).Seconds() > 1+1/s.kind.Hz
		if first == nil || !before.isPrompt() || pauses || distance(x.stamp-x.taken, first.stamp-first.taken) > second {
			first, long, waited = x, usually, nil
		}
		if x.taken-first.taken < usually && x.taken-x.stamp > longestDelay {
			if waited = waited.Add(x.wait()); waited.Len() > usually/4 {
				long = ifPaced
			}
		}
		live[x], before = x.isPrompt() && x.taken-first.taken >= long, x
	}
	return live
}

// wait is the time in which its gateway waited for the farm to take it.
func (x *reading) wait() sample.Span {
	if x.sensor.gateway.protocol == sparkplug { // It asks only a second later.
		return sample.Span{From: x.sent, To: x.acked - second}
	}
	return sample.Span{From: x.sent, To: x.acked}
}

// leaps returns the times that the stamps of such a backlog had passed over, after the sensor had been on time.
func (s *sensor) leaps(sent, by sample.Time) (spans sample.Spans) {
	last := s.unprovedBacklog(sent, by)
	had := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return last == 0 || x.sent == 0 || x.sent > sent })
	slices.SortFunc(had, func(x, y *reading) int { return cmp.Compare(x.stamp, y.stamp) })
	for i := slices.IndexFunc(had, (*reading).isPrompt) + 1; 0 < i && i < len(had); i++ {
		if before, x := had[i-1], had[i]; !x.isPrompt() && x.stamp-before.stamp > second {
			spans = spans.Add(sample.Span{From: min(before.stamp, before.at), To: max(x.stamp, x.at)})
		}
	}
	return spans
}

// unlessUndated says why a gap of a record is not rightly not_dated, by what its farm knew at some time or later.
func (a *audit) unlessUndated(p *api.Picture, m api.Missing, stream api.Stream, sent, by sample.Time) string {
	span := spanOf(m.Span)
	if span.Empty() {
		return unless(m.Open && a.hadUnprovedBacklog(p, by), "none of its sources had a backlog whose end was to come")
	}
	if from := a.sent.sensors[stream]; from != nil && m.Open && from.leaps(sent, by).Meets(span) {
		return ""
	}
	return a.unlessWentBack(stream, span, sent)
}

// hasDeadGateway reports whether one of a farm's has died, so that its backlog may never end.
func (r *run) hasDeadGateway(farm int) bool {
	return slices.ContainsFunc(r.allMishaps(), func(m mishap) bool { return m.Type == sim.Death && m.Farm == farm && m.At < r.now() })
}

// wasPartialInDoubt wants every record to end complete, and one to have been partial before, only for its times.
func wasPartialInDoubt(r *run) {
	allComplete(r)
	isOfAnotherKind := func(m api.Missing) bool { return m.Reason != "not_dated" || m.After != m.Through }
	for _, a := range r.listed {
		for revision := 1; revision < a.Revision; revision++ {
			earlier, err := r.groups[0].api.Picture(r.ctx, a.ID, revision)
			if r.check(err); len(earlier.Missing) > 0 && !slices.ContainsFunc(earlier.Missing, isOfAnotherKind) {
				return
			}
		}
	}
	r.Errorf("no record was partial for its times alone")
}

// No rule reads what the second gateway sends. Its backlog stalls just after the window, which lies after its clock's step.
func TestARecordIsPartialWhileARelatedBacklogStalls(t *testing.T) {
	for name, c := range map[string]struct {
		ahead  float64
		faults []fault
	}{
		"of a fast clock":        {ahead: 8},
		"of a right one":         {},
		"through a blackout":     {8, []fault{away(blackout, 0, 262_000, 266_000)}},
		"right, in a blackout":   {0, []fault{away(blackout, 0, 262_000, 266_000)}},
		"as the first edge dies": {8, []fault{away(powerOff, 1, 200_000, 330_000)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.rules, s.gatewayBits = []rule{everything}, 2e5
			s.split("gearbox", "grid", "generator")
			s.befall(2, sim.Outage, 5*second, 150*second, 0)
			s.befall(2, sim.Outage, 185*second, 2*minute, 0)
			if c.ahead != 0 {
				s.befall(2, sim.Clock, 10*second, 0, c.ahead)
			} else {
				s.befall(2, sim.Silence, 10*second, 8*second, 0)
			}
			s.add(c.faults...)
			s.trip(everything, 1, 1, 55*second)
			play(t, s, nil, wasPartialInDoubt)
		})
	}
}

// Its last 8 s have the stamps of a backlog, in the alert's window, and then it is away for longer than a record waits.
func TestARecordIsInDoubtWhileANodeThatSteppedBackIsAway(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules = []rule{everything}
	s.gateways = []habit{{protocol: line, components: []string{"nacelle", "weather", "generator"}}, {protocol: sparkplug, components: []string{"gearbox", "grid"}, every: second}}
	s.turbines = 2
	s.mishaps = []mishap{
		{Event: sim.Event{Type: sim.Clock, Farm: 1, Turbine: 2, At: 51400 * milli, Value: -40}, gateway: 2},
		{Event: sim.Event{Type: sim.Outage, Farm: 1, Turbine: 2, At: 59400 * milli, For: 70 * second}, gateway: 2},
	}
	s.trip(everything, 1, 1, 28*second)
	play(t, s, nil, wasPartialInDoubt)
}

// A node's clock steps back at 50 s, and it is heard at once until it goes away.
func TestChecksTakeASlowClockForABacklogOnlyUntilItIsLive(t *testing.T) {
	for _, c := range []struct {
		back, waitMillis, away, by sample.Time
		isInDoubt                  bool
	}{
		{40, 0, 58, 120, true}, {40, 0, 300, 360, false}, {40, 0, 300, 300, false},
		{3600, 400, 300, 145, true}, {3600, 400, 300, 154, false}, {3600, 200, 300, 145, false}, {40, 400, 300, 145, false},
	} {
		s := &sensor{kind: &catalog.Kind{Hz: 1}, gateway: &gateway{habit: habit{protocol: sparkplug, every: second}}}
		for at := second; at <= c.away*second; at += second {
			x := &reading{sensor: s, taken: sample.Hour + at, stamp: sample.Hour + at, sent: sample.Hour + at, acked: sample.Hour + at + second + c.waitMillis*milli}
			if s.readings = append(s.readings, x); at > 50*second {
				x.stamp -= c.back * second
			}
		}
		if by := sample.Hour + c.by*second; c.isInDoubt != (s.unprovedBacklog(by, by) != 0) {
			t.Errorf("the checks are wrong about %+v", c)
		}
	}
}

func TestChecksKeepASlowClockLiveThoughItsGatewayWaitsLater(t *testing.T) {
	s := &sensor{kind: &catalog.Kind{Hz: 1}, gateway: &gateway{habit: habit{protocol: line, every: second}}}
	for at := sample.Hour; at <= sample.Hour+minute; at += second {
		s.readings = append(s.readings, &reading{sensor: s, taken: at, stamp: at - sample.Hour, sent: at, acked: at + milli})
	}
	s.readings[10].acked += 900 * milli
	for _, x := range s.readings[40:] {
		x.acked += 900 * milli
	}
	if !s.longLive()[s.readings[60]] {
		t.Error("one slow answer, or waits after 40 s, have kept it in doubt")
	}
}

// It is sent at once, and acknowledged 15 s later. Only the logs can say whether it lay unread, or waited for a second disk.
func TestChecksTakeASampleForABacklogOnlyIfTheFarmReadItLate(t *testing.T) {
	for came, want := range map[sample.Time]bool{0: false, 21: false, 29: false, 33: true, 36: false} {
		s := &sensor{kind: &catalog.Kind{Hz: 1}, gateway: &gateway{habit: habit{protocol: line, every: second}}}
		s.readings = []*reading{{sensor: s, taken: 20 * second, stamp: 20 * second, sent: 20 * second, acked: 35 * second, firstCame: came * second}}
		if got := s.unprovedBacklog(minute, minute) != 0; got != want {
			t.Errorf("with its arrival at %d s, the checks say %t", came, got)
		}
	}
}

// It is sent at 20 s, and lies unread until 33 s. The farm can have no doubt of it before.
func TestChecksAllowNoDoubtOfASampleThatIsStillUnread(t *testing.T) {
	s := &sensor{kind: &catalog.Kind{Hz: 1}, gateway: &gateway{habit: habit{protocol: line, every: second}}}
	s.readings = []*reading{{sensor: s, taken: 20 * second, stamp: 20 * second, sent: 20 * second, acked: 35 * second, firstCame: 33 * second}}
	for saved, want := range map[sample.Time]bool{21: false, 32: false, 34: true} {
		if got := s.unprovedBacklog(saved*second, saved*second) != 0; got != want {
			t.Errorf("for a record of %d s, the checks say %t", saved, got)
		}
	}
}
