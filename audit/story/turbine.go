package story

import (
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/audit/record"
)

// Turbine is one gateway's script.
type Turbine struct {
	Number   int
	Protocol string
	Storm    bool
	Twin     bool        // It sends everything to two edges.
	Phase    record.Time // How long after each tick it samples.
	Skew     record.Time // How far its clock is ahead.

	CutOff      Span // It samples, and can reach no edge.
	NewestFirst bool
	Silent      Span // It takes no samples.
	Reboots     bool // At the end of Silent, it has forgotten what was not acknowledged.

	seed     uint64
	episodes map[string][]Span
}

// drawTrouble cuts off the first turbine of a protocol, and silences the second. The third
// gets a clock that is wrong by too little for any correction.
func (t *Turbine) drawTrouble(d dice, role int) {
	switch role {
	case 0:
		t.CutOff = d.span(firstEpisode, lastEpisode-15*second, 4*second, 22*second)
		anyOrder := t.Protocol == record.Line || t.Protocol == record.JSON
		t.NewestFirst = anyOrder && d.IntN(2) == 0
	case 1:
		t.Silent = d.span(firstEpisode, lastEpisode-15*second, 10*second, 13*second)
		t.Reboots = t.Protocol == record.Batch && d.IntN(2) == 0
	case 2:
		t.Skew = record.Time(d.between(-15, 15)) * record.Tick
	}
}

func (t *Turbine) drawEpisodes(d dice, dips []Span) {
	t.episodes = map[string][]Span{
		Oil:     d.episodes(1, second, t.Silent),
		Bearing: d.episodes(2*second, 3*second, t.Silent),
		Nacelle: d.episodes(15, 35, t.Silent), // Some are too short for the rule's hold time.
		Brake:   d.episodes(second, 3*second, t.Silent),
		Door:    d.episodes(2, 2*second, t.Silent),
		Pump:    d.episodes(3*second, 6*second, t.Silent), // The pump is off in these.
		Power:   dips,
	}
}

// drawSlowFault has the winding hot until after its alert's window or, following a silence, for less.
func (t *Turbine) drawSlowFault(d dice) {
	span := d.span(firstEpisode-5*second, firstEpisode+5*second, 70*second, 80*second)
	if t.Silent.To != 0 {
		span = d.span(t.Silent.To+second, t.Silent.To+2*second, 40*second, 45*second)
	}
	t.episodes[Winding] = []Span{span}
}

// episodes draws spans that are far enough apart for each alert to clear. None is open as
// a silence begins, since the docs don't say to the tick when a value then goes stale.
func (d dice) episodes(shortest, longest int, silence Span) []Span {
	var spans []Span
	nearSilence := Span{silence.From - longest - 5*second, silence.To + 3}
	from := firstEpisode + d.IntN(8*second)
	for from < lastEpisode {
		span := d.span(from, from, shortest, longest)
		if !nearSilence.Has(from) {
			spans = append(spans, span)
		}
		from = span.To + d.between(6*second, 14*second)
	}
	return spans
}

func (t *Turbine) inEpisode(kind string, tick int) bool {
	return slices.ContainsFunc(t.episodes[kind], func(s Span) bool { return s.Has(tick) })
}

// level is a sensor's usual value, and its value in an episode.
type level struct {
	kind            string
	sensor          int
	usual, abnormal int
}

var (
	periodic = []level{
		{Oil, 1, 60, 100}, {Bearing, 1, 70, 120}, {Bearing, 2, 74, 110}, {Nacelle, 1, 30, 80},
		{Brake, 1, 40, 130}, {Rotor, 1, 12, 12}, {Power, 1, 1000, 100}, {Winding, 1, 90, 130},
	}
	switches = []level{{Door, 1, 0, 1}, {Pump, 1, 1, 0}}
	cells    = level{Cell, 0, 690, 300}
)

func (t *Turbine) value(l level, tick int) int {
	if t.inEpisode(l.kind, tick) {
		return l.abnormal
	}
	return l.usual
}

// Readings returns a tick's samples, or none if the source is silent.
func (t *Turbine) Readings(tick int) []record.Reading {
	if t.Silent.Has(tick) {
		return nil
	}
	noise := rand.New(rand.NewPCG(t.seed, uint64(t.Number)<<32|uint64(tick)))
	if t.Storm {
		return []record.Reading{{Kind: Cell, Value: float64(t.value(cells, tick) + noise.IntN(2))}}
	}
	var readings []record.Reading
	for _, l := range periodic {
		if l.kind == Winding && t.episodes[Winding] == nil {
			continue
		}
		// Three decimals make neighbours differ, and most don't fit a float32.
		thousandths := 1000*t.value(l, tick) + noise.IntN(1000)
		reading := record.Reading{Kind: l.kind, Sensor: l.sensor, Value: float64(thousandths) / 1000}
		isDoubtful := (l.kind == Oil || l.kind == Bearing) && noise.IntN(150) == 0
		if isDoubtful {
			reading.Value = 199 // It would fire a rule that took it for good.
			reading.Quality = []uint8{record.Bad, record.Uncertain}[noise.IntN(2)]
		}
		readings = append(readings, reading)
	}
	isStart := tick == 0 || tick == t.Silent.To
	for _, l := range switches {
		value := t.value(l, tick)
		if isStart || value != t.value(l, tick-1) {
			readings = append(readings, record.Reading{Kind: l.kind, Sensor: l.sensor, Value: float64(value)})
		}
	}
	return readings
}
