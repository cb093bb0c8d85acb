package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// A million seeds from this one on have field gateways that send everything to two edges.
// In its second half, they round their times.
const firstOfTwins, firstOfRoundedTwins, firstOfOwnValues = 87_000_000, 87_500_000, 87_750_000

// secondFeed is how a gateway's second connection differs from its first.
type secondFeed struct {
	every sample.Time
	most  int
	// It lags by holds, and sends nothing in parted. What it has then is sent afterwards.
	holds  sample.Time
	parted sample.Span
	// rounds has both send periodic samples with their times rounded down to seconds.
	rounds bool
}

func (d *drawer) twins() {
	for i := range d.gateways {
		h := &d.gateways[i]
		if h.protocol == batch || h.untimed {
			continue
		}
		second := secondFeed{every: h.every, most: h.most}
		if d.IntN(2) == 0 {
			second.every, second.most = pick(d, 100*milli, 300*milli, second.every), pick(d, 0, 37, 200)
		}
		switch from := d.moment(); d.IntN(3) {
		case 0:
			second.holds = pick(d, 150*milli, 1500*milli, 8000*milli)
		case 1:
			second.parted = sample.Span{From: from, To: from + pick(d, 3000*milli, 20_000*milli, 50_000*milli)}
		}
		second.rounds = d.seed >= firstOfRoundedTwins && h.backlog == oldestFirst
		h.becomeTwin(second)
	}
}

func (h *habit) becomeTwin(second secondFeed) {
	h.twin, h.roams, h.declared.quality, h.declared.twin = &second, false, api.QualityOPCUA, api.TwinYes
}

// round gives a reading its whole second. One value returns in each, and no two in a row do, which would look like a resend on any gateway.
// From firstOfOwnValues on, the values are the model's own, steady or returning.
func (g *gateway) round(x *reading, sensor int, beat sample.Time) {
	if x.taken -= x.taken % second; g.run.seed >= firstOfOwnValues {
		return
	}
	tenth := beat % second / (100 * milli)
	if tenth == 7 {
		tenth, x.value = 1, g.model.Value(x.sensor.kind.ID, sensor, beat-600*milli)
	}
	x.value += float32(tenth) / 1024
}

// declaresRounding reports whether a record says what docs/gateways.md does of rounded times: that each second is filled twice, and nothing lies between.
// It must still have each sample, which checkKept sees to.
func (s *sensor) declaresRounding(m api.Missing) bool {
	return m.Reason == "source_restarted" && s.isRounded() || m.Reason == "source_silent" && s.liesBetweenRoundedTimes(spanOf(m.Span))
}

func (s *sensor) isRounded() bool {
	return s.gateway.twin != nil && s.gateway.twin.rounds && !s.kind.OnChange
}

// liesBetweenRoundedTimes reports whether the sensor's times are rounded, and a span of under a second has none of them, whatever their offset.
func (s *sensor) liesBetweenRoundedTimes(span sample.Span) bool {
	return s.isRounded() && span.Len() < second && len(s.in(span)) == 0
}

// checkRoundedSilences wants none to hold a sample of its record. Those of one time lie too close for the other checks to tell.
func (a *audit) checkRoundedSilences(rec *record, s *sensor) {
	for _, m := range rec.Missing {
		holds := func(got api.Sample) bool { return spanOf(m.Span).Has(sample.Time(got.Time)) }
		if m.Reason == "source_silent" && m.Covers(s.Stream) && slices.ContainsFunc(rec.samples[s.Stream], holds) {
			a.failIn(rec, "promise 4, listed", "has samples of %v in its silence from %s", s, a.relative(spanOf(m.Span)))
		}
	}
}

// checkOrderWithinSeconds wants the values of one stamp in the order taken. Where the farm dates them, the offline run goes by its order.
func (a *audit) checkOrderWithinSeconds(rec *record, s *sensor) {
	left := map[int64][]*reading{} // By stamp.
	for _, got := range rec.samples[s.Stream] {
		taken, has := left[got.Source]
		if !has {
			taken = slices.SortedFunc(slices.Values(a.byStamp(s)[sample.Time(got.Source)]), func(x, y *reading) int {
				return cmp.Or(cmp.Compare(x.boot, y.boot), cmp.Compare(x.seq, y.seq))
			})
		}
		i := slices.IndexFunc(taken, func(x *reading) bool { return float64(x.value) == float64(got.Value) })
		if i < 0 {
			a.failIn(rec, "promise 6, order", "has %v = %v at %s, after a later sample of that stamp", s, float64(got.Value), a.when(sample.Time(got.Time)))
			return
		}
		left[got.Source] = taken[i+1:]
	}
}

// twinSender has a queue for each connection, and neither waits for the other.
type twinSender [2]*fieldSender

func (g *gateway) startTwin() twinSender {
	second := g.habit
	second.every, second.most = g.twin.every, g.twin.most
	if g.twin.holds > 0 {
		second.holds, second.holdsIn = g.twin.holds, sample.Span{From: -sample.Hour, To: sample.Hour}
	} else if !g.twin.parted.Empty() {
		second.holds, second.holdsIn = g.twin.parted.Len(), g.twin.parted
	}
	return twinSender{g.startField(g.habit, 0), g.startField(second, 1)}
}

// nextEdge is where a connection moves on to. A twin's never joins its other.
func (f *fieldSender) nextEdge(edge int) int {
	if edge++; f.twin != nil && len(f.edges) > 2 && edge%len(f.edges) == int(f.connected[1-f.connection].Load())%len(f.edges) {
		edge++
	}
	f.connected[f.connection].Store(int64(edge))
	return edge
}

func (s twinSender) send(span sample.Span, readings []*reading) error {
	err := s[0].send(span, readings)
	s[1].enqueue(readings)
	return err
}

func (s twinSender) collect() {}

func (s twinSender) stop() {
	s[0].stop()
	s[1].stop()
}

// An edge is frozen for longer than a gateway waits, just as the turbines overheat.
func TestAFrozenEdgeHoldsNoTwinGateway(t *testing.T) {
	for edge, p := range []protocol{line, mqttJSON, sparkplug} {
		t.Run(string(p), func(t *testing.T) {
			s := small(rawLimit)
			s.turbines, s.gateways = 3, []habit{{protocol: p, components: components}}
			s.gateways[0].becomeTwin(secondFeed{most: 37})
			s.add(fault{kind: pause, at: 20 * second, length: 8 * second, farm: 1, machine: edge + 1})
			s.trip(rawLimit, 1, 0, 20*second+100*milli)
			play(t, s, nil, func(r *run) {
				completeAlerts(s.turbines)(r)
				for _, a := range r.alerts {
					if took := r.feeds.alerts[a.ID].atFarm - sample.Time(a.Time); took > 2*second {
						r.Errorf("%s took %.1f s", r.describe(a), took.Seconds())
					}
				}
			})
		})
	}
}

func TestTwinGatewaysThatLagAndPart(t *testing.T) {
	allowed, err := parseKinds("line,mqtt,sparkplug,switches,faults")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(firstOfTwins+seed), func(t *testing.T) { play(t, draw(firstOfTwins+seed, allowed), nil, nil) })
	}
}
