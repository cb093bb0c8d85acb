package stage

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// KeptOutputs is how much of its steps' outputs a farm's task keeps, for an alert whose opening marker is on its way.
const KeptOutputs = plan.Before + 10*sample.Second

// A farm keeps LeastTape of each group that a task may rest on. Those whose Refill is up to SharedRefill share what it keeps beyond that.
const LeastTape, SharedRefill = 8 * sample.Second, 2 * sample.Minute

// TapeBytes is the most that a farm keeps of each sensor's samples, for a task whose Refill is some time.
// That is less than a window and its outputs. If it is shared, it has room for a sample a tick with a time of its own.
func TapeBytes(refill sample.Time) int {
	if refill > SharedRefill {
		return int(refill/plan.Tick) * bytesPerValue
	}
	return int(refill/plan.Tick) * 3 * bytesPerValue
}

// SharedTapeBytes is the most that a group's tasks share, however many they are.
func SharedTapeBytes(sensors int, rate float64) float64 {
	const bytesPerSample, mostPerSensor = 10, 44 << 10
	return min(rate*SharedRefill.Seconds()*bytesPerSample, float64(sensors)*mostPerSensor)
}

// TapeWanted returns how much of that a rule's tasks on a farm ask for.
func TapeWanted(c *plan.Condition, cat *catalog.Catalog, farm int) float64 {
	if len(c.Steps) == 0 || c.OnTrends || refill(c) > SharedRefill {
		return 0
	}
	return takeCensus(c, cat, farm).members * float64(TapeBytes(refill(c)))
}

// What each part of a running rule takes. A test holds the bytes to what tasks really allocate,
// and journal/admission.md has the measurements behind the times.
const (
	bytesPerTask   = 8 << 10
	bytesPerInput  = 1 << 10 // For each group that a task reads.
	bytesPerSensor = 500     // Its place in a reader and in the detector.
	bytesPerKey    = 150     // At each step, besides its window and outputs.
	bytesPerCount  = 50      // For each sensor, and each test of silence.
	bytesPerPane   = 25
	bytesPerValue  = 8
	bytesPerBin    = 56 // Of a band, with its tap.
	// slack allows for the allocator's rounding.
	slack = 1.15

	nsPerAdvance = 6500 // A task's, every tick, with the edge's own work for it.
	nsPerRun     = 1500 // For each input, every tick.
	nsPerSensor  = 100  // For each of its sensors, every tick.
	nsPerSample  = 8
	nsPerTest    = 35  // For each value that is tested, if it is beyond a limit.
	nsPerValue   = 40  // For each value that a step reads at each of its outputs.
	nsPerTap     = 5   // For each bin of a band's window, every tick.
	nsPerPeer    = 200 // Instead, in a comparison with other turbines.

	// A group that any rule reads has a channel, which all rules share.
	bytesPerChannel = 64 << 10
	nsPerPush       = 2500 // Every tick.
	nsPerSurvey     = 4    // For each sample.
)

// Load is what running something takes of a farm's edges.
type Load struct{ Cores, Bytes float64 }

// Plus adds two loads.
func (l Load) Plus(o Load) Load { return Load{l.Cores + o.Cores, l.Bytes + o.Bytes} }

// Channel returns about what it takes to bring a group, with so many samples a second, to the rules that read it. That leaves out SharedTapeBytes.
func Channel(rate float64) Load {
	return Load{
		Cores: (nsPerPush/plan.Tick.Seconds() + rate*nsPerSurvey) / 1e9,
		Bytes: bytesPerChannel + rate*LeastTape.Seconds()*2*bytesPerValue,
	}
}

// census counts what a rule reads on a farm.
type census struct {
	turbines, feeders, tasks float64
	sensors                  float64 // Of the rule's "read".
	inputs, others           float64 // Groups, and the sensors of gates and second operands.
	members                  float64 // All sensors of those groups.
	rate                     float64 // Samples a second, of all inputs.
	fastest                  float64 // The highest rate of a sensor that the rule reads.
}

// Estimate returns about what a rule's tasks take on a farm, at the catalogue's declared rates,
// while none of them alerts. They are taken to be awake, since their samples decide that.
// It takes microseconds, whatever the rule.
func Estimate(c *plan.Condition, cat *catalog.Catalog, farm int) Load {
	n := takeCensus(c, cat, farm)
	if n.turbines == 0 || c.OnTrends {
		return Load{}
	}
	bytes := n.tasks*bytesPerTask + n.inputs*bytesPerInput + (n.sensors+n.others)*bytesPerSensor
	ns := (n.tasks*nsPerAdvance+n.inputs*nsPerRun+(n.sensors+n.others)*nsPerSensor)/plan.Tick.Seconds() + n.rate*nsPerSample
	for i := range c.Tests {
		if c.Tests[i].Check == plan.Silent {
			bytes += n.sensors * bytesPerCount
		}
	}
	in, period, copies := n.sensors, firstPeriod(c, n.fastest), 1.0
	members := 0.0 // What a turnover follows of the last total or count.
	for i := range c.Steps {
		s := &c.Steps[i]
		if onTicks(s) {
			period = plan.Tick
		}
		out := min(in, n.keysAt(s.Group))
		kept := Span(c, i, sample.Span{To: KeptOutputs + sample.Second}).Len()
		// The outputs are in chunks: one is being filled, and one is spare.
		bytes += bytesPerValue * (out*float64(kept/period) + 2*max(8*out, n.tasks*chunkValues))
		bytes += bytesPerKey*in + (copies*out+members)*windowBytes(s)
		ns += (copies*in + members) * valueTime(s) / period.Seconds()
		if s.Adds() {
			copies, members = 3, 2*in // The steps after it have two shadows, and may follow each member's share and room.
		}
		if !slices.ContainsFunc(c.Steps[i+1:], func(s plan.Step) bool { return s.Op == plan.Change || s.Op == plan.Rate }) {
			members = 0
		}
		in = out
	}
	tested := n.rate
	if len(c.Steps) > 0 {
		tested = in / period.Seconds()
	}
	ns += tested * nsPerTest
	return Load{Cores: ns / 1e9, Bytes: slack * bytes}
}

// windowBytes is what one instance of a step remembers of its window.
func windowBytes(s *plan.Step) float64 {
	ticks := float64(s.Window / plan.Tick)
	switch {
	case s.Op == plan.Rolling:
		return ticks * bytesPerPane
	case s.Op == plan.Band:
		return float64(s.Window/binSpacing(s)) * bytesPerBin
	case s.Curves != nil:
		return float64(s.OtherWindow/plan.Tick) * bytesPerPane
	}
	return ticks * bytesPerValue
}

func valueTime(s *plan.Step) float64 {
	if s.Peers != "" {
		return nsPerPeer
	}
	if s.Op == plan.Band {
		return nsPerTap * float64(s.Window/binSpacing(s))
	}
	return nsPerValue
}

// keysAt is how many keys are left at most, after merging at a level.
func (n *census) keysAt(level plan.Level) float64 {
	switch level {
	case plan.Turbine:
		return n.turbines
	case plan.Feeder:
		return n.feeders
	case plan.Farm:
		return 1
	}
	return math.Inf(1)
}

func takeCensus(c *plan.Condition, cat *catalog.Catalog, farm int) (n census) {
	type sort struct {
		model int
		hz    float64
	}
	bySort, feeders := map[sort]census{}, map[int]bool{}
	for _, id := range c.Watched(cat, farm) {
		t := cat.Farm(farm).Turbine(id)
		one, ok := bySort[sort{t.Model, t.Hz}]
		if !ok {
			one = turbineCensus(c, cat, cat.Farm(farm), t)
			bySort[sort{t.Model, t.Hz}] = one
		}
		feeders[t.Feeder] = true
		n.turbines++
		n.tasks += one.tasks
		n.sensors += one.sensors
		n.inputs += one.inputs
		n.others += one.others
		n.members += one.members
		n.rate += one.rate
		n.fastest = max(n.fastest, one.fastest)
	}
	n.feeders = float64(len(feeders))
	if c.AcrossTurbines() {
		n.tasks = 1
	}
	return n
}

func turbineCensus(c *plan.Condition, cat *catalog.Catalog, farm *catalog.Farm, t *catalog.Turbine) (n census) {
	tasks, read := map[string]bool{}, map[sample.KindID]bool{}
	for _, s := range c.Read {
		if !cat.Has(t, s.Kind) {
			continue
		}
		kind := &cat.Kinds[s.Kind]
		tasks[kind.Component], read[s.Kind] = true, true
		n.fastest = max(n.fastest, cat.Hz(t, s.Kind))
		if s.Only == nil {
			n.sensors += float64(kind.Count)
		}
		n.sensors += float64(len(s.Only))
	}
	n.tasks = float64(len(tasks))
	if grouped(c) {
		n.tasks = 1
	}
	for _, id := range c.InputKinds(plan.Key{}, len(c.Steps)) {
		holder := cat.HolderOf(farm, t, id)
		if holder == nil {
			continue
		}
		sensors, readers := float64(cat.Kinds[id].Count), 1.0
		if !read[id] {
			readers = n.tasks
			n.others += readers * sensors
		}
		n.inputs += readers
		n.members += readers * sensors
		n.rate += readers * sensors * cat.Hz(holder, id)
	}
	return n
}
