package story

import (
	"fmt"

	"github.com/windsnap/windsnap/audit/record"
)

// Fault is a planned fault of machines or of the link. With To at zero, it is never mended.
type Fault struct {
	Type      string
	Machines  []string
	Turbine   int
	Component string
	Power     bool
	Cores     float64
	Span
}

// drawFaults plans one fault of the edges after another, and beside them those of
// headquarters and the link. At most one disk is lost, so a copy of everything survives.
func (s *Story) drawFaults(d dice) {
	switch s.Name {
	case "calm":
		return
	case "no-quorum":
		// The edges stay away past the deadline of the alerts around their death.
		span := d.span(firstEpisode, firstEpisode+15*second, 330*second, 330*second)
		s.Faults = []Fault{{Type: record.Kill, Machines: d.edges(3), Span: span}}
		return
	case "crawl":
		s.drawCrawls(d)
	case "settings":
		change := d.span(firstFault, firstEpisode+10*second, 1, 1)
		crawl := d.span(firstFault, lastFault-25*second, 10*second, 25*second)
		s.Faults = []Fault{{Type: record.NewSettings, Span: change}, {Type: record.Crawl, Machines: d.edges(1), Cores: d.fewCores(), Span: crawl}}
	default:
		s.drawEdgeFaults(d)
	}
	for _, span := range d.turns(firstEpisode, Length-5*second) {
		fault := Fault{Type: record.LinkDown, Span: span}
		if d.IntN(3) > 0 {
			fault.Type = d.outage()
			fault.Machines = []string{fmt.Sprint("hq-", d.between(1, HQMachines))}
			if s.Name == "crawl" && d.IntN(2) == 0 {
				fault.Type, fault.Cores = record.Crawl, d.fewCores()
			}
		}
		s.Faults = append(s.Faults, fault)
	}
}

func (s *Story) drawEdgeFaults(d dice) {
	turns := d.turns(firstFault, lastFault)
	var faults []Fault
	for _, span := range turns {
		fault := d.edgeFault(s.Name)
		fault.Span = span
		faults = append(faults, fault)
	}
	switch s.Name {
	case "one":
		if d.IntN(2) == 0 {
			faults[d.IntN(len(faults))].Type = record.Wipe
			break
		}
		last := &faults[len(faults)-1]
		last.Type = record.Kill
		last.To = 0
	case "starved":
		// An edge forgets this fault when it restarts, so only this story has it.
		steady := s.Turbines[stormTurbines+3*d.IntN(5)+2]
		faults = append(faults, Fault{
			Type: record.NoMarkers, Machines: d.edges(Edges), Turbine: steady.Number, Component: "gearbox",
			Span: Span{firstEpisode - 3*second, firstEpisode + 60*second},
		})
	}
	s.Faults = append(s.Faults, faults...)
}

// drawCrawls has edges crawl for long enough to lose their work. In half of those times, another fails too.
func (s *Story) drawCrawls(d dice) {
	for from := firstFault + d.IntN(8*second); from < lastFault; {
		span := d.span(from, from, 10*second, 25*second)
		crawling := []int{1, 1, 1, 2, 2, Edges - 1}[d.IntN(6)]
		edges := d.edges(crawling + 1)
		s.Faults = append(s.Faults, Fault{Type: record.Crawl, Machines: edges[:crawling], Cores: d.fewCores(), Span: span})
		if d.IntN(2) == 0 {
			within := d.span(span.From, span.To-7*second, 3*second, 7*second)
			s.Faults = append(s.Faults, Fault{Type: d.outage(), Machines: edges[crawling:], Span: within})
		}
		from = span.To + d.between(6*second, 14*second)
	}
}

func (d dice) fewCores() float64 { return float64(d.between(2, 12)) / 100 }

func (d dice) edgeFault(story string) Fault {
	switch story {
	case "one":
		return Fault{Type: d.outage(), Machines: d.edges(1)}
	case "two":
		return Fault{Type: d.outage(), Machines: d.edges(2)}
	case "most":
		return Fault{Type: d.outage(), Machines: d.edges(d.between(3, 4))}
	case "blackout":
		return Fault{Type: record.Kill, Machines: d.edges(Edges)}
	case "starved":
		return Fault{Type: []string{record.Starve, record.SlowDisk}[d.IntN(2)], Machines: d.edges(d.between(1, Edges))}
	}
	return d.edgeFault([]string{"one", "two", "most", "blackout", "starved"}[d.IntN(5)])
}

// turns draws spans of 3 to 12 s, with time to recover between them.
func (d dice) turns(first, last int) []Span {
	var spans []Span
	from := first + d.IntN(8*second)
	for from < last {
		span := d.span(from, from, 3*second, 12*second)
		spans = append(spans, span)
		from = span.To + d.between(6*second, 14*second)
	}
	return spans
}

func (d dice) outage() string {
	return []string{record.Kill, record.Kill, record.Pause, record.CutOff}[d.IntN(4)]
}

func (d dice) edges(count int) []string {
	var names []string
	for _, i := range d.Perm(Edges)[:count] {
		names = append(names, fmt.Sprint("f1-edge-", i+1))
	}
	return names
}
