package series

import (
	"unique"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// A sample that is a mark for "no value" is flagged as it is taken. A gateway's change may hold across an import that names or drops
// its mark, and no edge can ask for it again. So each restatement goes by the catalogue of its own time.

// OnlyAMark is the quality under which a gateway's change is logged, if it was sent as good and is a mark. It is served as bad.
const OnlyAMark = sample.Bad | sample.Uncertain

// Marks has a report-on-change kind's through time. It is a handle, so that shapes can be compared. With the zero one, a value keeps its quality.
type Marks struct{ last unique.Handle[marksEra] }

type marksEra struct {
	catalog.Marking
	after  sample.Time
	before Marks
}

// Then adds those that hold after some time, which is later than any so far.
func (m Marks) Then(after sample.Time, marking catalog.Marking) Marks {
	return Marks{unique.Make(marksEra{marking, after, m})}
}

// qualityOf returns a change's at a time.
func (m Marks) qualityOf(l *logged, t sample.Time) sample.Quality {
	for l.Session == 0 && (l.Quality == 0 || l.Quality == OnlyAMark) && m != (Marks{}) {
		era := m.last.Value()
		switch {
		case max(t, l.arrived) <= era.after:
			m = era.before
		case era.IsNoValue(l.Value):
			return sample.Bad
		default:
			return 0
		}
	}
	return l.servedQuality()
}

func (r *Reading) servedQuality() sample.Quality {
	if r.Quality == OnlyAMark {
		return sample.Bad
	}
	return r.Quality
}
