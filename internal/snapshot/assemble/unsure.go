package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// quietHoles lists where values rest on a source that shows no sign of life. Rules went on with them, so a record has them. But it is not complete.
func (t *Track) quietHoles(place Place, span sample.Span) (holes []Hole) {
	for _, c := range t.unsureIn(span) {
		if c.Unsure == records.SourceQuiet {
			detail := records.UnsureWords(c.Unsure) + " The last values are shown, and any change is missing."
			holes = append(holes, Hole{Missing: Missing{StreamID: sensorID(place, c.First), Streams: c.Count, Span: c.Span, Reason: records.SourceSilent, Detail: detail}, Test: meets(c.Span)})
		}
	}
	return holes
}

func (t *Track) unsureIn(span sample.Span) records.Caveats {
	return t.caveats.values.Within(t.filled.Clip(span)...).Joined()
}

// SaysTheSame reports whether a farm's notes on the span call the same values unsure, and have no marks of dating.
func (m *Match) SaysTheSame(notes []records.Gap) bool {
	now := slices.DeleteFunc(records.CaveatsIn(notes), func(c records.Caveat) bool { return c.Unsure == "" })
	return slices.Equal(m.unsure, now.Joined()) && len(datingMarks(notes)) == 0
}

// addsUnsure reports whether a picture calls a value unsure that an earlier one doesn't. Headquarters has itself settled the doubt of a restart.
func (p *Picture) addsUnsure(earlier *Picture) bool {
	return slices.ContainsFunc(p.Caveats, func(c Caveat) bool {
		return c.Unsure != "" && c.Unsure != records.FarmRestarted && !slices.ContainsFunc(earlier.Caveats, func(had Caveat) bool {
			return had.Unsure != "" && had.Place == c.Place && had.Has(c.First) && had.Has(c.First+c.Count-1) && had.Span.Clip(c.Span) == c.Span
		})
	})
}
