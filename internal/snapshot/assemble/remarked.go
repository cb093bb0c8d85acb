package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Samples keep the timing of the first piece that had them, since a later one may have only their resends.
// But a farm that dates them again may leave them where they are, and mark them as unverified. That counts.

// datingMarks returns those marks among a piece's notes.
func datingMarks(notes []records.Gap) records.Caveats {
	moved := movedIn(notes)
	if len(moved) == 0 {
		return nil
	}
	return slices.DeleteFunc(records.CaveatsIn(notes).Within(moved...), func(c records.Caveat) bool { return c.Timing != records.Unverified })
}

func movedIn(notes []records.Gap) (moved sample.Spans) {
	for _, note := range notes {
		if note.IsNote() && note.Reason == records.Moved {
			moved = moved.Add(note.Unknown.Span)
		}
	}
	return moved
}

// withMark puts a mark in the place of what dating had said of its sensors and span.
func withMark(times records.Caveats, mark records.Caveat) (list records.Caveats) {
	for _, c := range times {
		if c.Timing != records.Estimated && c.Timing != records.Unverified {
			list = append(list, c)
			continue
		}
		list = append(list, records.Caveats{c}.Within(sample.Spans{mark.Span}.Holes(c.Span)...)...)
		first, end := c.First, c.First+c.Count
		for _, others := range [][2]int{{first, min(end, mark.First)}, {max(first, mark.First+mark.Count), end}} {
			if c.First, c.Count, c.Span = others[0], others[1]-others[0], c.Span.Clip(mark.Span); c.Count > 0 {
				list = list.Append(c)
			}
		}
	}
	return list.Append(mark)
}

// addsUnverified reports whether a picture calls times so that an earlier one casts no doubt on.
func (p *Picture) addsUnverified(earlier *Picture) bool {
	doubted := map[StreamID]sample.Spans{}
	for _, c := range earlier.Caveats {
		for sensor := c.First; c.Has(sensor) && c.Timing.IsDoubtful(); sensor++ {
			id := sensorID(c.Place, sensor)
			doubted[id] = doubted[id].Add(c.Span)
		}
	}
	for _, c := range p.Caveats {
		c.Span = c.Span.Clip(p.groups[p.index[c.Place]].Span) // How far it reaches back depends on other records' pieces.
		for sensor := c.First; c.Has(sensor) && c.Timing == records.Unverified; sensor++ {
			if !doubted[sensorID(c.Place, sensor)].Covers(c.Span) {
				return true
			}
		}
	}
	return false
}
