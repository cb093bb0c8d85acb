// Package story draws from a seed what an audit does: the site, each sensor's values,
// and the faults. It is plain data, and its times count ticks of 100 ms from the start.
package story

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/audit/record"
)

const (
	second = 10 // In ticks.

	// Episodes begin once a whole window and look-back of samples lies before them.
	firstEpisode = 38 * second
	lastEpisode  = 80 * second
	firstFault   = 25 * second
	lastFault    = 85 * second
	// Length reaches past the last episode's window.
	Length = lastEpisode + 35*second
	// SlowLength reaches past the time by which the farm has read the last slow fault's end.
	SlowLength = lastEpisode + 110*second
)

// Span is the ticks from From up to but not including To.
type Span struct{ From, To int }

// Has reports whether a tick is in the span.
func (s Span) Has(tick int) bool { return s.From <= tick && tick < s.To }

// Story is one audit's script.
type Story struct {
	Name string
	Options
	Turbines []*Turbine
	Devices  []*Device
	Faults   []Fault
}

// Names lists the stories, which differ in what happens to the edges. Those after the first inTurn are played only when they are named.
func Names() []string {
	return []string{"calm", "one", "two", "most", "blackout", "starved", "mixed", "crawl", "settings", "no-quorum"}
}

const inTurn = 7

// Options vary any story.
type Options struct {
	// With SteadyGateways, no gateway is cut off, falls silent, sends out of order or has a skewed clock.
	SteadyGateways bool
	// With Twins, each field gateway that gets acknowledgements sends everything to two edges.
	Twins bool
	// With Features, turbines have slow faults too, a rule records, and there are receivers and a case.
	Features bool
}

// dice draws a story's choices.
type dice struct{ *rand.Rand }

// between draws a number from low to high, both included.
func (d dice) between(low, high int) int { return low + d.IntN(high-low+1) }

// span draws a span that starts between two ticks, and has a length between two others.
func (d dice) span(earliest, latest, shortest, longest int) Span {
	from := d.between(earliest, latest)
	return Span{from, from + d.between(shortest, longest)}
}

// Draw makes a seed's story. With no name, seeds take the stories in turn.
func Draw(seed uint64, name string, o Options) (*Story, error) {
	names := Names()
	if name == "" {
		name = names[seed%inTurn]
	}
	if !slices.Contains(names, name) {
		return nil, fmt.Errorf("there is no story %q: choose from %v", name, names)
	}
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	s := &Story{Name: name, Options: o}
	s.drawTurbines(d, seed)
	s.drawFaults(d)
	s.drawControllers(d, seed)
	for i := range s.Faults {
		s.Faults[i].Power = s.Faults[i].Type == record.Kill && d.IntN(2) == 0
	}
	for _, t := range s.Turbines {
		if o.Features && !t.Storm {
			t.drawSlowFault(d)
		}
	}
	return s, nil
}

// drawTurbines draws the turbines of the storm, and then three for each protocol: one is cut
// off and replays, one falls silent, and one has a skewed clock. Those on the batch protocol come first.
func (s *Story) drawTurbines(d dice, seed uint64) {
	storm := d.between(firstEpisode, lastEpisode)
	for i := range stormTurbines {
		from := storm + i%3
		s.Turbines = append(s.Turbines, &Turbine{
			Number: len(s.Turbines) + 1, Protocol: record.Batch, Storm: true, seed: seed,
			episodes: map[string][]Span{Cell: {{from, from + second}}},
		})
	}
	dips := d.episodes(2*second, 2*second, Span{})
	protocols := []string{record.Batch, record.Line, record.JSON, record.Sparkplug, record.SparkplugQoS1}
	for _, protocol := range protocols {
		s.drawThree(d, seed, protocol, dips)
	}
}

// drawControllers draws three turbines that the edges read by OPC UA, and three by Modbus.
func (s *Story) drawControllers(d dice, seed uint64) {
	s.drawThree(d, seed, record.OPCUA, s.Turbines[stormTurbines].episodes[Power])
	for i := range 3 {
		s.Devices = append(s.Devices, &Device{Number: len(s.Turbines) + 1 + i, episodes: d.episodes(3, 2*second, Span{})})
	}
}

func (s *Story) drawThree(d dice, seed uint64, protocol string, dips []Span) {
	for role := range 3 {
		t := &Turbine{Number: len(s.Turbines) + 1, Protocol: protocol, seed: seed}
		t.Phase = record.Time(role*d.between(1, 49)) * record.Millisecond
		t.Twin = s.Twins && slices.Contains([]string{record.Line, record.JSON, record.SparkplugQoS1}, protocol)
		if !s.SteadyGateways {
			t.drawTrouble(d, role)
		}
		t.drawEpisodes(d, dips)
		s.Turbines = append(s.Turbines, t)
	}
}
