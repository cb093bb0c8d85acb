package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// unlessWentBack wants a gap that is not_dated to be a field gateway's, whose stamps had gone back by some time, to samples that could belong in it.
func (a *audit) unlessWentBack(stream api.Stream, gap sample.Span, by sample.Time) string {
	from := a.sent.sensors[stream]
	if from == nil || from.gateway.protocol == batch {
		return "the farm dates none of its samples"
	}
	mayFill := func(s *sensor) bool { return !gap.Empty() && s.wentBackFrom(by).Covers(gap) }
	return unless(slices.ContainsFunc(slices.Concat(from.gateway.kinds...), mayFill), "no stamps of its gateway had gone back from there")
}

// wentBackFrom returns the times to which samples could belong that came after one with a much later stamp.
// Each lies between the last that had come with no break, and the arrival of its flush. A resend behind a birth counts only if no copy had come before.
func (s *sensor) wentBackFrom(by sample.Time) (spans sample.Spans) {
	sent := slices.DeleteFunc(slices.Clone(s.readings), func(x *reading) bool { return x.sent == 0 || x.sent > by })
	slices.SortStableFunc(sent, func(x, y *reading) int { return cmp.Or(cmp.Compare(x.sent, y.sent), cmp.Compare(x.taken, y.taken)) })
	var newest, live, flushed sample.Time
	for i, x := range sent {
		newest = max(newest, x.stamp)
		switch {
		case x.stamp < newest-clockTolerance, x.sent <= flushed && x.stamp < x.sent-clockTolerance:
			if x.stamp < newest-clockTolerance {
				flushed = x.acked
			}
			spans = spans.Add(sample.Span{From: min(live, x.taken) - clockTolerance, To: cmp.Or(x.acked, max(x.abandoned, x.takenUp), never) + clockTolerance})
		case x.sent <= flushed && len(x.readAt) > 0 && x.stamp < x.readAt[0]-clockTolerance: // The farm can't tell that from the same clock's running on.
			spans = spans.Add(sample.Span{From: x.taken, To: x.readAt[0] + clockTolerance})
		case i > 0 && x.follows(sent[i-1]) && x.isPrompt():
			live = min(x.taken, x.at)
		}
		if x.behindBirth != 0 && x.behindBirth <= x.firstCame && x.firstCame <= by {
			spans = spans.Add(sample.Span{From: x.taken - clockTolerance, To: x.firstCame + clockTolerance})
		}
	}
	return spans
}

// markBehindBirth takes a message that is about to follow a Sparkplug birth.
func (l *sentLog) markBehindBirth(message []*reading) {
	now := sample.Now()
	l.note(message, func(x *reading) {
		all := x.sensor.readings
		if x.sent == 0 || x.behindBirth != 0 || len(all) == 0 {
			return
		}
		if born := all[len(all)-1]; born.sent != 0 && x.stamp < born.stamp-clockTolerance {
			x.behindBirth = now
		}
	})
}

// readFirstComings finds when the farm first had what was sent again behind a birth, or may have lain unread for long.
// The logs say which copy that was, which nobody else knows. The network says when an edge read it.
func (g *gateway) readFirstComings(edge *machine) {
	query := log.Query{Turbine: g.turbine}
	var asked []*reading
	g.run.sent.mu.Lock()
	for _, s := range slices.Concat(g.kinds...) {
		for _, x := range s.readings {
			if (x.behindBirth != 0 || x.mayHaveLainUnread()) && x.firstCame == 0 || x.wasLeftUnanswered() && x.takenUp == 0 {
				asked, query.Kinds = append(asked, x), query.Kinds.Or(sample.KindsOf(s.kind.ID))
				query.Span = query.Span.Hull(instant(x.stamp)).Hull(instant(x.taken))
			}
		}
	}
	g.run.sent.mu.Unlock()
	if len(asked) == 0 {
		return
	}
	type stamped struct {
		kind   sample.KindID
		sensor int
		stamp  sample.Time
	}
	first := map[stamped]sample.Time{}
	for _, e := range edge.process.edge.Inputs().Sink.Gather(g.run.ctx, query) {
		if e.Form != log.Field || e.Flags&(log.Carry|log.Void) != 0 {
			continue
		}
		for kind, section := range e.FieldSections {
			for r := range series.Readings(log.SectionBody(section)) {
				if key := (stamped{kind, int(r.Sensor) + 1, r.Time}); r.IsSample() {
					first[key] = min(cmp.Or(first[key], never), e.Arrived)
				}
			}
		}
	}
	g.run.sent.note(asked, func(x *reading) {
		x.noteLogged(first[stamped{x.sensor.kind.ID, x.sensor.Sensor, x.stamp}])
	})
}

// noteLogged takes its first arrival in the logs, or zero. An edge takes up the messages of one read in turn, which may take it a moment.
func (x *reading) noteLogged(arrived sample.Time) {
	if x.behindBirth != 0 || x.mayHaveLainUnread() {
		x.firstCame = x.lastReadBy(arrived)
	}
	if x.wasLeftUnanswered() {
		x.takenUp = min(arrived, x.lastReadBy(arrived)+second/2)
	}
}

// wasLeftUnanswered reports whether an edge has read it, and its gateway has gone without an answer.
func (x *reading) wasLeftUnanswered() bool {
	return x.acked == 0 && x.abandoned != 0 && len(x.readAt) > 0
}

// lastReadBy returns when an edge had last read a write of its message, by some time. If none had yet, it returns its sending.
func (x *reading) lastReadBy(logged sample.Time) sample.Time {
	last := min(x.sent, logged)
	for _, at := range x.readAt {
		if at <= logged {
			last = max(last, at)
		}
	}
	return last
}

// A farm that logs a late arrival for what it had read in time earns nothing by that.
func TestChecksTakeAnArrivalFromTheNetwork(t *testing.T) {
	x := &reading{sent: 20, readAt: []sample.Time{21, 33}}
	for logged, want := range map[sample.Time]sample.Time{0: 0, 20: 20, 32: 21, 33: 33, 40: 33} {
		if got := x.lastReadBy(logged); got != want {
			t.Errorf("what is logged at %d came at %d, want %d", logged, got, want)
		}
	}
}

// isPrompt reports whether it was acknowledged with its own flush.
func (x *reading) isPrompt() bool {
	return x.acked != 0 && x.acked <= x.taken+x.sensor.gateway.every+clockTolerance
}

// The first gateway's clock steps back 12 s at 60 s. The second's is right.
func TestChecksAllowADoubtOnlyNearAStepBack(t *testing.T) {
	s := small(rawLimit)
	s.turbines = 1
	s.gateways = []habit{{protocol: line, components: components[:1]}, {protocol: line, components: components[1:], steady: true}}
	s.befall(0, sim.Clock, 60*second, 0, -12)
	play(t, s, nil, func(r *run) {
		r.sent.mu.Lock()
		defer r.sent.mu.Unlock()
		stepped, right := r.sent.gateways[0].kinds[0][0].Stream, r.sent.gateways[1].kinds[0][0].Stream
		for _, c := range []struct {
			from, to            sample.Time
			notDated, ambiguous bool
		}{{60, 65, true, true}, {10, 20, false, false}, {50, 55, false, true}, {95, 100, false, false}, {10, 65, false, false}, {60, 100, false, false}} {
			a, span := r.newAudit(), sample.Span{From: r.origin + c.from*second, To: r.origin + c.to*second}
			if why := a.unlessWentBack(stepped, span, sample.Forever); c.notDated != (why == "") {
				r.Errorf("with %+v, the checks say %q of not_dated", c, why)
			}
			if a.unlessWentBack(stepped, sample.Span{From: span.To, To: span.To}, sample.Forever) == "" {
				r.Errorf("with %+v, the checks pass not_dated for no time at all", c)
			}
			if a.unlessWentBack(right, span, sample.Forever) == "" || a.unlessWentBack(stepped, span, r.origin+59*second) == "" {
				r.Errorf("with %+v, the checks pass not_dated for another gateway, or before the step", c)
			}
			a.checkAmbiguous(1, 1, api.Ambiguous{Span: api.Span{After: api.Time(span.From), Through: api.Time(span.To)}, Turbines: []int{1}})
			if c.ambiguous != (len(a.violations) == 0) {
				r.Errorf("with %+v, the checks find %q", c, a.violations)
			}
		}
	})
}

// The sensors' gap has put their times in doubt, and the clock steps back before they are proved. Then the gateway is cut off.
func TestAStepBackWithinADoubtBlamesNoSource(t *testing.T) {
	s := loneTurbine(mqttJSON, anyOrder)
	s.gateways[0].every, s.gateways[0].most = 5*second, 137
	s.befall(0, sim.Silence, 11*second, 3*second, 0)
	s.befall(0, sim.Clock, 25_587*milli, 0, -5)
	s.befall(0, sim.Outage, 31_300*milli, 70*second, 0)
	s.trip(rawLimit, 1, 1, 16*second)
	play(t, s, nil, standing(1))
}

// A sample of 20 s is sent again at 23 s, behind a birth.
func TestChecksTakeAResendForGoingBackOnlyIfItCameFirstBehindABirth(t *testing.T) {
	for _, c := range []struct {
		came, by, gap sample.Time
		isRight       bool
	}{{24, 50, 25, true}, {20, 50, 21, false}, {0, 50, 21, false}, {24, 23, 25, false}, {24, 50, 27, false}, {24, 50, 17, false}} {
		x := &reading{taken: 20 * second, stamp: 20 * second, sent: 20 * second, behindBirth: 23 * second, firstCame: c.came * second}
		if s := (&sensor{readings: []*reading{x}}); c.isRight != s.wentBackFrom(c.by*second).Meets(instant(c.gap*second)) {
			t.Errorf("the checks are wrong about %+v", c)
		}
	}
}

// A flush of old samples is answered at 40 s. The next sample is sent on time, and a starved edge may read it late.
func TestChecksLetADoubtRunOnOnlyThroughWhatCameLateStraightAfter(t *testing.T) {
	for _, c := range []struct {
		sent, read, gap sample.Time
		isRight         bool
	}{{40, 43, 45, true}, {40, 43, 46, false}, {40, 41, 43, false}, {41, 44, 45, false}} {
		s := &sensor{gateway: new(gateway)}
		s.readings = []*reading{
			{sensor: s, taken: 35 * second, stamp: 35 * second, sent: 35 * second},
			{sensor: s, taken: 20 * second, stamp: 20 * second, sent: 36 * second, acked: 40 * second},
			{sensor: s, taken: c.sent * second, stamp: c.sent * second, sent: c.sent * second, readAt: []sample.Time{c.read * second}},
		}
		if c.isRight != s.wentBackFrom(minute).Meets(instant(c.gap*second)) {
			t.Errorf("the checks are wrong about %+v", c)
		}
	}
}

// Old samples are sent at 40 s, and their gateway dies at once. A starved edge may come to them only afterwards.
func TestChecksLetADoubtRunToTheArrivalOfWhatADeadGatewaySent(t *testing.T) {
	for _, c := range []struct {
		read, logged, gap sample.Time
		isRight           bool
	}{
		{40_001, 40_011, 42_011, true}, {40_001, 40_011, 42_012, false}, {43_000, 43_000, 45_000, true},
		{43_000, 0, 42_004, false}, {40_001, 43_000, 43_000, false},
	} {
		s := &sensor{gateway: new(gateway)}
		old := &reading{sensor: s, taken: 20 * second, stamp: 20 * second, sent: 40 * second, abandoned: 40_003 * milli, readAt: []sample.Time{c.read * milli}}
		old.noteLogged(c.logged * milli)
		s.readings = []*reading{{sensor: s, taken: 35 * second, stamp: 35 * second, sent: 35 * second}, old}
		if c.isRight != s.wentBackFrom(minute).Meets(instant(c.gap*milli)) {
			t.Errorf("the checks are wrong about %+v", c)
		}
	}
}

// A gap has put a node's times in doubt, and its next message is lost with an edge. On a slow link that comes over a second behind the birth. Then the node is cut off.
func TestALostMessageThatFollowsABirthHasGoneBack(t *testing.T) {
	s := loneTurbine(sparkplug, newestFirst)
	s.gateways[0].every, s.gatewayBits = 5*second, 160_000
	s.befall(0, sim.Silence, 11*second, 3*second, 0)
	s.add(fault{kind: powerOff, at: 19_500 * milli, length: 10 * second, farm: 1, machine: 2})
	s.befall(0, sim.Outage, 24_500*milli, 200*second, 0)
	s.trip(rawLimit, 1, 1, 8*second)
	play(t, s, nil, standing(1))
}
