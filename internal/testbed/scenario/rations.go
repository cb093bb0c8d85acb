package scenario

import (
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// rations returns the cores that a fault leaves to each of its nodes, or nil if it rations none.
func (r *Run) rations(f story.Fault, nodes []*launch.Node) (map[string]float64, error) {
	switch f.Type {
	case story.Crawl, story.Overload:
		cores := map[string]float64{}
		for _, n := range nodes {
			cores[n.Name] = f.Value
		}
		return cores, nil
	case story.Starve:
		readings, err := r.Layout.Readings()
		if err != nil {
			return nil, err
		}
		cores := map[string]float64{}
		for _, n := range nodes {
			used := coresUsed(readings, n.Name, sample.Span{From: sample.Now() - f.For, To: sample.Now()})
			if used == 0 {
				return nil, fmt.Errorf("there is no reading of the processor time that %s used in the last %v", n.Name, time.Duration(f.For))
			}
			cores[n.Name] = f.Value * used
		}
		return cores, nil
	}
	return nil, nil
}

// coresUsed is of a node, between its first and last readings in a span.
func coresUsed(readings []launch.Reading, node string, span sample.Span) float64 {
	var within []launch.Reading
	for _, r := range readings {
		if r.Node == node && span.Has(sample.At(r.At)) {
			within = append(within, r)
		}
	}
	if len(within) < 2 {
		return 0
	}
	first, last := within[0], within[len(within)-1]
	return (last.CPU - first.CPU) / last.At.Sub(first.At).Seconds()
}

// rationUsed returns the most, over a run's faults, that the edges used of what one left them.
func rationUsed(rec *record.Run, readings []launch.Reading) (most float64) {
	for _, f := range rec.Faults {
		var used, given float64
		for node, cores := range f.Rations {
			used, given = used+coresUsed(readings, node, sample.Span{From: sample.At(f.From), To: sample.At(f.To)}), given+cores
		}
		most = max(most, ratio(used, given))
	}
	return most
}
