package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A kind for which no edge reports a delay need not be on time. The farm may have just read one of its messages slowly, or its lane may have moved. Its edge may have
// seen the gateway stop a moment sooner, or its lag may be just too short to count. So a delay is compared with what it was last seen to have.

const (
	// lagHolds is how long a kind that is not heard is taken to keep its lag. The next comparison still reaches back over that time.
	lagHolds = sample.Minute - compareEvery
	// lagsKept is longer than that by the most that a delay's last samples can be old.
	lagsKept = 2 * sample.Minute
)

// Lags is, by turbine, the lags that its kinds have lately had, whether they were steady or not.
type Lags map[int][]Delay

// arrivals returns when its samples came.
func (d *Delay) arrivals() sample.Span {
	return sample.Span{From: d.Dated.From + d.Lag, To: d.Dated.To + d.Lag}
}

// LaggedTurbines returns those whose lags edges are to report: those that have a delay, or have been late since they had one.
func (s *State) LaggedTurbines() map[int]bool {
	lagged := map[int]bool{}
	for _, edge := range s.Delays {
		for _, d := range edge.List {
			lagged[d.Turbine] = true
		}
	}
	for turbine, list := range s.Lags {
		lagged[turbine] = lagged[turbine] || slices.ContainsFunc(list, func(l Delay) bool { return l.Lag > records.OnTime })
	}
	return lagged
}

func (a *applier) noteLags(list []Delay) {
	for _, l := range list {
		if a.Lags == nil {
			a.Lags = Lags{}
		}
		isSame := func(old Delay) bool { return old.Kinds == l.Kinds && old.Dated.From == l.Dated.From }
		a.Lags[l.Turbine] = append(slices.DeleteFunc(a.Lags[l.Turbine], isSame), l)
	}
	for turbine, list := range a.Lags {
		a.Lags[turbine] = slices.DeleteFunc(list, func(l Delay) bool { return a.now-l.arrivals().To > lagsKept })
		if len(a.Lags[turbine]) == 0 {
			delete(a.Lags, turbine)
		}
	}
}

// shares reports whether a kind had about a delay's lag, when it was last seen before that delay's last samples came.
func (lags Lags) shares(turbine int, kind sample.KindID, d *Delay) bool {
	end := d.arrivals().To
	var last *Delay
	for i := range lags[turbine] {
		l := &lags[turbine][i]
		if l.Kinds.Has(kind) && l.arrivals().From < end-records.OnTime && (last == nil || l.arrivals().To >= last.arrivals().To) {
			last = l
		}
	}
	if last == nil || end-last.arrivals().To > lagHolds {
		return false
	}
	within := records.OnTime
	if last.Lag <= records.OnTime { // It may well be a right clock's.
		within = sample.Second
	}
	return max(last.Lag-d.Lag, d.Lag-last.Lag) <= within
}
