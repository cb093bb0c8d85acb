package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// fewestPeers is how many other turbines a comparison needs.
const fewestPeers = 3

// peers sets each value against the median of its likes on other turbines.
type peers struct {
	plan    *plan.Step
	in, out *stream
	sets    []peerSet
	sorted  []float64
	others  []float64
}

// peerSet is keys that are compared within the same columns, and so share one sort.
type peerSet struct{ keys, columns []int }

func newPeers(l *layout, step int, in, out *stream) *peers {
	p := &peers{plan: &l.cond.Steps[step], in: in, out: out}
	for key, columns := range l.levels[step].inputs {
		switch {
		case p.plan.Peers == plan.Neighbours:
			p.sets = append(p.sets, peerSet{[]int{key}, columns})
		case key == columns[0]:
			p.sets = append(p.sets, peerSet{columns, columns})
		}
	}
	return p
}

func (p *peers) calculate(t sample.Time) {
	for _, set := range p.sets {
		p.sorted = p.sorted[:0]
		for _, column := range set.columns {
			if v := p.in.latest(column, t); known(v) {
				p.sorted = append(p.sorted, v+0) // Adding 0 removes -0, whose place in a sort is not fixed.
			}
		}
		slices.Sort(p.sorted)
		for _, key := range set.keys {
			p.out.value[key] = unknown
			if v := p.in.latest(key, t); known(v) && len(p.sorted) > fewestPeers {
				p.out.value[key] = contrast(p.plan, v, p.medianWithout(v))
			}
		}
	}
}

func (p *peers) medianWithout(v float64) float64 {
	own, _ := slices.BinarySearch(p.sorted, v)
	p.others = append(append(p.others[:0], p.sorted[:own]...), p.sorted[own+1:]...)
	if p.plan.Wraps {
		unroll(p.others)
	}
	n := len(p.others)
	return float64((p.others[(n-1)/2] + p.others[n/2]) / 2)
}
