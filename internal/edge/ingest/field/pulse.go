package field

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A heartbeat counts at one time, which is the one that its source's samples have. If it counted both at its own time
// and at its arrival, each series would fill the other's pauses. Only until its lag is steady does it count at both.

// pulse is what an origin's heartbeats have shown this edge of its clock.
type pulse struct {
	newest     sample.Time // The source time of the last.
	lag, since sample.Time // They have kept about that lag since that arrival.
	offset     sample.Time
	// wentBack says that their times did as this lag began, and not into the pause in which a backlog would lie.
	wentBack bool
	pause    sample.Span
	// stepped says that the offset is that of a step back, which changes are to follow.
	stepped bool
	// fell says that the last message's ended further back than a backlog's would, whatever it began with.
	fell  bool
	noted sample.Time // When this edge last told the ledger of a step.
	// undecided has source times that count only if they prove to be a backlog's.
	undecided []sample.Time
	early     []earlyChange
	recalled  sample.Time // The start of the last lag that the logs were asked about.

	// The rest is kept only if they are declared to come oldest first, and no periodic samples show their clock.
	recent []sample.Time // The source times of the last.
	came   sample.Time   // When those did.
	flush  sample.Time   // How long their last run was.
	proved sample.Time   // The arrival of the last that proved a step back.
}

// stepBack is the offset that a source's heartbeats need, and how much longer than they its changes may have waited.
type stepBack struct{ offset, flush sample.Time }

// hearInOrder goes before hear, and returns those of a message's heartbeats that show the clock as it is now.
// Times that go back, and are no retry, prove a step. They show its size too, if the runs fill the time since the last live message.
// The second must end well before the first, or a change could be of either.
func (p *pulse) hearInOrder(beats []sample.Time, came sample.Time) (current []sample.Time) {
	const deepestRetry = 256 // A deeper one has changes that the farm has kept, and those keep their times.
	start := len(beats) - 1
	for start > 0 && beats[start-1] <= beats[start] {
		start--
	}
	second, filled := sample.Span{From: beats[start], To: beats[len(beats)-1]}, max(0, beats[max(0, start-1)]-p.newest)
	wasLive := p.since != 0 && p.came-p.since >= series.AliveGap && dating.OnTime(p.lag, p.offset)
	isNew := !slices.Contains(p.recent, second.From) && !p.pause.Has(second.From)
	if current = beats; wasLive && isNew && second.To <= p.newest-tolerance && came-p.came <= filled+second.Len()+tolerance {
		current, p.proved = beats[start:], came
	}
	p.recent, p.came, p.flush = append(p.recent, beats...), came, second.Len()
	p.recent = p.recent[max(0, len(p.recent)-deepestRetry):]
	return current
}

// hear takes the source times of one message's, and reports whether their lag is steady.
func (p *pulse) hear(times sample.Span, came sample.Time) (isSteady bool) {
	if p.newest != 0 && times.From > p.newest+series.AliveGap && p.pause.To < p.newest {
		p.pause = sample.Span{From: p.newest, To: times.From}
	}
	if lag := came - times.To; p.since == 0 || !dating.OnTime(lag, p.lag) {
		p.lag, p.since, p.wentBack = lag, came, times.To < p.newest && !p.pause.Has(times.To)
	} else {
		p.lag = min(p.lag, lag)
	}
	p.newest = times.To
	return came-p.since >= series.AliveGap || p.proved == p.since
}

// dateBeats gives a part's heartbeats their farm times.
func (t *turbine) dateBeats(w *Write, p *Part) {
	for source, v := range w.voices[t.id] {
		if len(v.beats) > 0 {
			t.dateBeatsOf(w, p, source, t.currentClocks())
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, o := range t.origins {
		if id.Gateway != p.gateway || !o.pulse.stepped {
			continue
		}
		if p.steps == nil {
			p.steps = map[uint32]stepBack{}
		}
		p.steps[id.Source] = stepBack{o.pulse.offset, o.pulse.flush}
	}
}

func (t *turbine) dateBeatsOf(w *Write, p *Part, source uint32, clocks []records.Clock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s, v, came := signer{turbine: t, p: p}, w.voices[t.id][source], cmp.Or(w.heard, w.Arrived)
	gateway, pulse := s.origin(0), &s.origin(source).pulse
	current := v.beats
	if w.declared.Order == api.OrderOldestFirst && gateway.signs == "" {
		current = pulse.hearInOrder(v.beats, came)
	}
	last, before := v.beats[len(v.beats)-1], cmp.Or(pulse.newest, v.beats[0])
	hasHeld := pulse.hear(sample.Span{From: slices.Min(current), To: slices.Max(current)}, came)
	pulse.fell = last < before-tolerance && !pulse.pause.Has(last)
	if hasHeld && gateway.signs == "" && pulse.recalled != pulse.since && pulse.lag > records.LastAdminClock(clocks).Offset+tolerance {
		t.recall(w, p, s.origin(source))
	}
	var step stepNote
	if gateway.signs == "" {
		step = w.stepOf(t.id, source)
	}
	isNoted := step.offset != 0 && dating.OnTime(pulse.lag, step.offset)
	v.isSteady = hasHeld || isNoted
	admins := records.LastAdminClock(clocks).Offset
	// Samples that are on time show that the gateway has no delay.
	isPrompt := dating.OnTime(came-p.times.To, 0) || !gateway.live.Empty() && came-gateway.live.To <= series.AliveGap
	isKnown := isNoted || slices.ContainsFunc(clocks, func(c records.Clock) bool { return c.Offset > 0 && !c.ForAll() && dating.OnTime(pulse.lag, c.Offset) })
	hasStepped := gateway.signs == "" && (pulse.wentBack || isKnown)
	goesByArrival := hasStepped || isPrompt || isKnown || pulse.lag > dating.FarBack
	var backlog []sample.Time
	if pulse.since == came {
		backlog, pulse.undecided, pulse.stepped = pulse.undecided, nil, false
	}
	switch v.lags = pulse.lag > admins+tolerance; {
	case dating.OnTime(pulse.lag, admins):
		pulse.offset, pulse.stepped, v.isSteady = admins, false, v.isSteady && admins != 0
	case !v.lags:
		pulse.offset = dating.Shared(clocks, pulse.lag)
	case v.isSteady && goesByArrival:
		pulse.offset, pulse.stepped, pulse.undecided = pulse.lag, hasStepped, nil
	case v.isSteady:
		pulse.offset = admins
	case goesByArrival && slices.Max(v.beats)-slices.Min(v.beats) <= longestFlush:
		pulse.undecided, v.beats = append(pulse.undecided, v.beats...), []sample.Time{min(came, w.Came) - pulse.offset}
	}
	if hasHeld {
		step.follow(w, pulse)
	}
	if pulse.stepped {
		t.followEarly(pulse, clocks, w.Arrived)
	}
	v.beats = append(v.beats, backlog...)
	for i := range v.beats {
		v.beats[i] = min(v.beats[i]+pulse.offset, w.Arrived)
	}
}

// mayBeLiveBy returns the pulse by which a change with an old time may be of a clock that has stepped back, with no periodic samples to show that, or nil.
func (s *signer) mayBeLiveBy(r *series.Reading) *pulse {
	for _, source := range [...]uint32{r.Source, 0} {
		o := s.origins[lastvalue.Origin{Gateway: s.p.gateway, Source: source}]
		if o == nil || o.pulse.newest == 0 {
			continue
		}
		if o.signs == "" && (o.pulse.lag > tolerance || o.pulse.fell) && !o.pulse.pause.Has(r.Time) {
			return &o.pulse
		}
		break
	}
	return nil
}

// earlyChange came before heartbeats could prove that their clock had stepped back.
type earlyChange struct {
	sensor         records.SensorID
	stamp, arrived sample.Time
}

// await remembers such a change for as long as that proof may take.
func (p *pulse) await(sensor records.SensorID, stamp, arrived sample.Time) {
	const most = 4096
	if len(p.early) > 0 && arrived-p.early[0].arrived > dating.StepProvedWithin {
		p.early = slices.DeleteFunc(p.early, func(c earlyChange) bool { return arrived-c.arrived > dating.StepProvedWithin })
	}
	if !p.stepped && len(p.early) < most {
		p.early = append(p.early, earlyChange{sensor, stamp, arrived})
	}
}

// followEarly proposes a step's offset for those that fit it. Their primary then moves them. It needs the turbine's lock.
func (t *turbine) followEarly(p *pulse, clocks []records.Clock, now sample.Time) {
	for _, early := range p.early {
		if c, found := followStep(clocks, early.sensor, []sample.Time{early.stamp}, stepBack{p.offset, p.flush}, early.arrived); found {
			c.Turbine, c.Sensors, c.At, c.Spares = t.id, []records.SensorID{early.sensor}, now, true
			t.clocks.unsaved, clocks = records.AddClock(t.clocks.unsaved, c), records.AddClock(clocks, c)
		}
	}
	p.early = nil
}
