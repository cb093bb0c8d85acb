package assemble

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// A group of over mostAtOnce samples is read for a few of its sensors at a time, in slices of about sliceSamples.
const mostAtOnce, sliceSamples = 16 << 20, 2 << 20

// Rows is how many samples each of a group's sensors has, at its declared rate.
func (p *Picture) Rows(place Place) int64 {
	i, ok := p.index[place]
	if !ok {
		return 0
	}
	turbine := cmp.Or(p.Catalog.Farm(place.Farm).Turbine(place.Turbine), &catalog.Turbine{})
	return int64(p.Catalog.Hz(turbine, place.Kind) * p.groups[i].Span.Len().Seconds())
}

// AtOnce is how many of a group's sensors one call of Runs should ask for. It is all of them, unless the group is very long.
func (p *Picture) AtOnce(place Place) int {
	return min(p.Catalog.Kinds[place.Kind].Count, int(max(1, mostAtOnce/max(1, p.Rows(place)))))
}

func (p *Picture) isLong(place Place) bool {
	return p.AtOnce(place) < p.Catalog.Kinds[place.Kind].Count
}

// readColumns is ReadRuns that keeps only some streams, and so never has the whole group in memory.
func (p *Picture) readColumns(place Place, span sample.Span, streams []StreamID) (columns []byte, err error) {
	slices := p.Rows(place)*int64(p.Catalog.Kinds[place.Kind].Count)/sliceSamples + 1
	length := span.Len()/sample.Time(slices) + 1
	for from := span.From; from < span.To; from += length {
		runs, err := ReadRuns(p.source, place, span.Clip(sample.Span{From: from, To: from + length}), p.choices[place])
		if err != nil {
			return nil, err
		}
		for r := range sample.Runs(runs) {
			for _, id := range streams {
				if column, ok := r.Column(id.Key.Sensor - 1); ok {
					columns = column.Append(columns)
				}
			}
		}
	}
	return columns, nil
}
