package recorder

import (
	"container/list"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A reel has room for twice the sections of its channel's last, within these bounds.
const reelSections, reelBytes = 32, 64 << 10

// reel is some sections of one channel that follow each other, in buffers that are made once. It is the least that is dropped.
// A channel brings ten sections a second, and the collector would otherwise go through several objects for each.
type reel struct {
	group    sample.Group
	place    *list.Element // In byAge.
	span     sample.Span
	opened   sample.Time
	sections []section
	runs     []byte
	gaps     []records.Gap
	// taken is the part that has gone to the uplink.
	taken sample.Spans
}

// section is what came between two markers.
type section struct {
	span            sample.Span
	digest, edition uint64
	closed          sample.Time
	// Its runs and gaps end at these in its reel's.
	runsEnd, gapsEnd int
}

// intake is what an open channel has brought since its last marker.
type intake struct {
	from, opened sample.Time
	runs         []byte
	gaps         []records.Gap
	// last has the section before, unless that was lost.
	last *reel
}

// newReel returns one that has room for the intake, and for more like it unless it is the last.
func (in *intake) newReel(g sample.Group, isLast bool) *reel {
	r, sections := &reel{group: g, span: sample.Span{From: in.from}, opened: in.opened}, 1
	if in.last != nil && !isLast {
		sections = min(2*len(in.last.sections), reelSections)
		r.runs = make([]byte, 0, max(len(in.runs), min(sections*len(in.runs), reelBytes)))
	}
	r.sections = make([]section, 0, sections)
	return r
}

func (r *reel) hasRoomFor(in *intake) bool {
	return len(r.sections) < cap(r.sections) && len(r.runs)+len(in.runs) <= cap(r.runs)
}

// add empties an intake.
func (r *reel) add(in *intake, m Marker) {
	if r.runs == nil {
		r.runs, in.runs = in.runs, nil
	}
	r.runs, r.gaps, r.span.To = append(r.runs, in.runs...), append(r.gaps, in.gaps...), m.Position
	r.sections = append(r.sections, section{sample.Span{From: in.from, To: m.Position}, m.Digest, m.Edition, m.Sent, len(r.runs), len(r.gaps)})
}

func (r *reel) closed() sample.Time { return r.sections[len(r.sections)-1].closed }

// share is the part of a section that a recording is made of. It can be read with no lock, since a reel is only added to.
type share struct {
	*section
	part   sample.Span
	opened sample.Time
	runs   []byte
	gaps   []records.Gap
}

// appendShares appends what the reel has of a span, in at least some edition.
func (r *reel) appendShares(shares []share, span sample.Span, edition uint64) []share {
	var before section
	for i := range r.sections {
		s := &r.sections[i]
		if part := s.span.Clip(span); !part.Empty() && s.edition >= edition {
			shares = append(shares, share{s, part, r.opened, r.runs[before.runsEnd:s.runsEnd], r.gaps[before.gapsEnd:s.gapsEnd]})
		}
		before = *s
	}
	return shares
}
