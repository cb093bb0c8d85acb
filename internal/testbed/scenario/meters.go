package scenario

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// LinkFigures are about what crossed from the farms to headquarters.
type LinkFigures struct {
	LinkBytes     float64 `json:"link_bytes"`
	BitsPerSample float64 `json:"link_bits_per_sample"`
	Use           float64 `json:"link_use"`
	Busy          float64 `json:"link_busy"`
	Waiting       float64 `json:"link_waiting_s"`
}

// MachineFigures are about the load, and what it cost.
type MachineFigures struct {
	SamplesPerS       float64 `json:"samples_per_s"`
	EdgeSamplesPerCPU float64 `json:"edge_samples_per_cpu_s"`
	EdgePeakRSS       float64 `json:"edge_peak_rss_mb"`
	GatewayLag        float64 `json:"gateway_lag_max_s"`
	HoldBytes         int64   `json:"hold_bytes"`
	EdgeCores         float64 `json:"edge_cores"`
	DiskBytesPerCopy  float64 `json:"disk_bytes_per_copy"`
	SurvivorsShare    float64 `json:"survivors_core_share,omitempty"`

	Roles map[launch.Role]*RoleFigures `json:"roles"`
}

// RoleFigures are about the processes of one role. A megabyte is 2^20 bytes.
type RoleFigures struct {
	Cores        float64 `json:"cores"`
	BusiestCores float64 `json:"busiest_cores"`
	PeakRSS      float64 `json:"peak_rss_mb"`
	// These are the most that one process had in each quarter of the story.
	RSS        [4]float64 `json:"rss_mb"`
	Disk       [4]float64 `json:"disk_mb"`
	Ledger     [4]float64 `json:"ledger_mb"`
	Goroutines [4]int     `json:"goroutines"`
}

// counter is readings of a total that only rises, apart from when its process restarts.
type counter []point

type point struct {
	at    sample.Time
	total float64
}

// during returns the rise in a span, taking it as even between readings.
func (c counter) during(span sample.Span) (rise float64) {
	for i := 1; i < len(c); i++ {
		step := sample.Span{From: c[i-1].at, To: c[i].at}
		if shared := step.Clip(span); !shared.Empty() {
			rise += max(0, c[i].total-c[i-1].total) * float64(shared.Len()) / float64(step.Len())
		}
	}
	return rise
}

func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return round(a / b)
}

// linkBytes counts what each farm put on its links.
func linkBytes(l *launch.Layout, readings []launch.Reading) map[int]counter {
	sent, ofLink, ofFarm := map[int]counter{}, map[string]int64{}, map[int]int64{}
	for _, r := range readings {
		if r.Link != nil {
			farm := l.Node(r.Node).Farm
			ofFarm[farm] += r.Link.Up.Bytes - ofLink[r.Node]
			if ofLink[r.Node] = r.Link.Up.Bytes; l.Node(r.Node).Number <= 1 { // One link's times are in order.
				sent[farm] = append(sent[farm], point{sample.At(r.At), float64(ofFarm[farm])})
			}
		}
	}
	return sent
}

// payloads counts what each headquarters machine has had, by farm and then by machine.
type payloads map[int]map[string]counter

func payloadsOf(rec *record.Run) payloads {
	received := payloads{}
	for _, h := range rec.Health {
		for farm, total := range h.Received {
			if received[farm] == nil {
				received[farm] = map[string]counter{}
			}
			received[farm][h.Node] = append(received[farm][h.Node], point{sample.At(h.At), float64(total)})
		}
	}
	return received
}

func (p payloads) during(farm int, span sample.Span) (bytes float64) {
	for _, c := range p[farm] {
		bytes += c.during(span)
	}
	return bytes
}

// lineRate returns the mean rate of a farm's links together over a span, in bits a second.
func lineRate(rec *record.Run, l *launch.Layout, farm int, span sample.Span) float64 {
	var bits float64
	for i := range l.Fleet.Site(farm).Links() {
		bits += linkOf(rec, l, farm, i+1).Capacity(l.Fleet.LinkSeed(farm, i+1), span.From.UTC(), span.To.UTC())
	}
	return bits / span.Len().Seconds()
}

// oneWay is the delay of a farm's longer link.
func oneWay(l *launch.Layout, farm int) sample.Time {
	site := l.Fleet.Site(farm)
	return sample.Time(max(site.Link.RoundTrip, site.SecondLink.RoundTrip) / 2)
}

// storySpan runs from the story's origin to its end.
func storySpan(rec *record.Run) sample.Span {
	return sample.Span{From: sample.At(rec.Origin), To: sample.At(rec.Time(rec.Story.Length))}
}

func linkFigures(rec *record.Run, l *launch.Layout, readings []launch.Reading, alerts []*record.Alert, samples int64) LinkFigures {
	sent, received := linkBytes(l, readings), payloadsOf(rec)

	// From outside, data is known to wait from the end of a window until its picture is
	// complete. What is sent then arrives half a round trip later.
	waiting, last := map[int]sample.Spans{}, rec.Origin
	for _, a := range alerts {
		last = slices.MaxFunc([]time.Time{last, a.Complete, a.Partial}, time.Time.Compare)
		if a.Complete.IsZero() {
			continue
		}
		for _, part := range rec.Snapshots[a.Snapshot] {
			waiting[part.Farm] = waiting[part.Farm].Add(sample.Span{From: sample.At(windowEnd(a)), To: sample.At(a.Complete) - oneWay(l, part.Farm)})
		}
	}

	var f LinkFigures
	var payload, busy, capacity float64
	for farm, spans := range waiting {
		for _, span := range spans {
			f.Waiting += span.Len().Seconds()
			busy += sent[farm].during(span)
			capacity += lineRate(rec, l, farm, span) * span.Len().Seconds()
			payload += received.during(farm, sample.Span{From: span.From + oneWay(l, farm), To: span.To + oneWay(l, farm)})
		}
	}
	for _, c := range sent {
		f.LinkBytes += float64(int64(c.during(sample.Span{From: sample.At(rec.Origin), To: sample.At(last)})))
	}
	f.BitsPerSample = ratio(8*f.LinkBytes, float64(samples))
	f.Use, f.Busy, f.Waiting = ratio(8*payload, capacity), ratio(8*busy, capacity), round(f.Waiting)
	return f
}

// machineFigures covers the story, from its origin to its end.
func machineFigures(rec *record.Run, l *launch.Layout, readings []launch.Reading) MachineFigures {
	span := storySpan(rec)
	f := MachineFigures{Roles: map[launch.Role]*RoleFigures{}}
	megabytes := func(bytes uint64) float64 { return float64(bytes >> 20) }

	roles, cpu, written := map[string]*RoleFigures{}, map[string]counter{}, map[string]counter{}
	for _, n := range l.Nodes {
		if f.Roles[n.Role] == nil {
			f.Roles[n.Role] = &RoleFigures{}
		}
		roles[n.Name] = f.Roles[n.Role]
	}
	for _, r := range readings {
		at, role := sample.At(r.At), roles[r.Node]
		cpu[r.Node] = append(cpu[r.Node], point{at, r.CPU})
		written[r.Node] = append(written[r.Node], point{at, float64(r.Written)})
		if r.At.Before(rec.Ended) {
			role.PeakRSS = max(role.PeakRSS, megabytes(r.PeakRSS))
		}
		if span.Has(at) {
			quarter := 4 * (at - span.From - 1) / span.Len()
			role.RSS[quarter] = max(role.RSS[quarter], megabytes(r.RSS))
			role.Disk[quarter] = max(role.Disk[quarter], megabytes(uint64(r.DiskBytes)))
			role.Ledger[quarter] = max(role.Ledger[quarter], ratio(float64(r.LedgerBytes), 1<<20))
			role.Goroutines[quarter] = max(role.Goroutines[quarter], r.Goroutines)
		}
	}
	for name, c := range cpu {
		cores := ratio(c.during(span), span.Len().Seconds())
		roles[name].Cores, roles[name].BusiestCores = round(roles[name].Cores+cores), max(roles[name].BusiestCores, cores)
	}

	var samples, copies, toDisk float64
	for _, n := range l.Find(launch.Edge, 0) {
		toDisk += written[n.Name].during(span)
	}
	for name, log := range rec.Generators {
		var sent counter
		for _, line := range log {
			if line.Type == sim.Progress && line.At.Before(rec.Ended) {
				sent = append(sent, point{sample.At(line.At), float64(line.Samples)})
				f.GatewayLag = max(f.GatewayLag, round(line.WorstLag))
			}
		}
		samples += sent.during(span)
		copies += sent.during(span) * float64(min(2, l.Fleet.Site(l.Node(name).Farm).Edges))
	}
	for _, h := range rec.Health {
		f.HoldBytes = max(f.HoldBytes, h.HoldBytes)
	}
	edges := f.Roles[launch.Edge]
	f.SamplesPerS = float64(int64(samples / span.Len().Seconds()))
	f.EdgeSamplesPerCPU, f.EdgePeakRSS = float64(int64(ratio(f.SamplesPerS, edges.Cores))), edges.PeakRSS
	f.EdgeCores, f.DiskBytesPerCopy, f.SurvivorsShare = edges.Cores, ratio(toDisk, copies), survivorsShare(rec, l, cpu)
	return f
}

// survivorsShare returns the share of their cores that a farm's other edges use once one has died
// for good. It leaves out each storm, until 5 s after its window.
func survivorsShare(rec *record.Run, l *launch.Layout, cpu map[string]counter) float64 {
	i := slices.IndexFunc(rec.Faults, func(f record.Fault) bool { return diesForGood(f) && f.Farm != 0 })
	if i < 0 {
		return 0
	}
	death := rec.Faults[i]
	var storms sample.Spans
	for _, e := range rec.Script {
		if e.Type == sim.GridFault && e.Farm == death.Farm {
			storms = storms.Add(sample.Span{From: e.At, To: e.At + plan.After + 5*sample.Second})
		}
	}
	var used, had float64
	for _, span := range storms.Holes(sample.Span{From: sample.At(death.From), To: storySpan(rec).To}) {
		for _, n := range survivors(rec, l.Find(launch.Edge, death.Farm)) {
			used += cpu[n.Name].during(span)
			had += span.Len().Seconds() * float64(l.Fleet.EdgeThreads())
		}
	}
	return ratio(used, had)
}
