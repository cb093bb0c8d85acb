package assemble

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Source holds pieces. Both methods give those that meet a span, in the order in
// which they were stored, and may be called from several goroutines. Pieces gives one
// whose data it cannot read as a Damaged gap, through Void.
type Source interface {
	Pieces(place Place, span sample.Span) ([]records.Piece, error)
	Summaries(place Place, span sample.Span) ([]*Summary, error)
}

// PieceFunc is a Source that keeps no summaries.
type PieceFunc func(place Place, span sample.Span) ([]records.Piece, error)

// Pieces calls f.
func (f PieceFunc) Pieces(place Place, span sample.Span) ([]records.Piece, error) {
	return f(place, span)
}

// Summaries decodes every piece.
func (f PieceFunc) Summaries(place Place, span sample.Span) ([]*Summary, error) {
	pieces, err := f(place, span)
	out := make([]*Summary, len(pieces))
	for i, piece := range pieces {
		out[i], _ = Summarize(&piece) // The summary lists an unreadable piece as a gap.
	}
	return out, err
}

// Findings is the outcome of checking an alert at one moment.
type Findings struct {
	Sheets  []*Sheet // One for each of Scope.Parts.
	Derived *Derived // Nil if it would be empty.
	// Unchecked says that Derive had not been done.
	Unchecked bool
	// Uncompared says that the farm had yet to compare the pieces of an old time with its logs.
	Uncompared bool
	// InDoubt says that the farm may yet move some of the samples.
	InDoubt bool
	// Timed says that the sheets have timings, as those of releases before 0.4.0 do not.
	Timed bool
}

// Picture is one alert's snapshot at one moment. It is safe for concurrent use.
type Picture struct {
	*Scope
	Missing []Missing // Raw streams first. Empty when the picture is complete.
	Clocks  []Clock
	// Timing is that of all samples to which Caveats give no other.
	Timing  records.Timing
	Caveats []Caveat
	// Unnumbered lists the groups whose sequence numbers are the picture's own, since their samples came with none.
	Unnumbered []Kinds
	looseEnded []Kinds

	source  Source
	groups  []Group
	index   map[Place]int
	choices map[Place]Choice
	lacks   map[Place][]Missing // Of raw streams.
	byRate  bool                // As its sheets have it.
	derived *Derived
}

// Assemble checks all that a source has for an alert now.
func Assemble(scope *Scope, source Source, explain Explain) (*Picture, error) {
	found := Findings{Sheets: make([]*Sheet, len(scope.Parts)), Timed: true}
	for i := range found.Sheets {
		found.Sheets[i] = &Sheet{}
	}
	for _, g := range scope.Groups() {
		track, err := LoadTrack(source, g.Place, g.Span)
		if err != nil {
			return nil, err
		}
		track.Survey(found.Sheets[g.Part], scope.Catalog, g.Place, g.Span)
	}
	for _, sheet := range found.Sheets {
		sheet.Explain(explain)
	}
	var err error
	found.Derived, err = Derive(scope, found.Sheets[0], func(place Place) ([]byte, error) {
		return ReadRuns(source, place, scope.Parts[0].Span, found.Sheets[0].Choice(place))
	})
	if err != nil {
		return nil, err
	}
	return Open(scope, source, found), nil
}

// Open gives the picture that was found earlier. It reads nothing yet.
func Open(scope *Scope, source Source, found Findings) *Picture {
	if found.Unchecked {
		found.Derived = unchecked(scope)
	}
	p := &Picture{
		Scope: scope, source: source, groups: scope.Groups(), derived: found.Derived,
		choices: map[Place]Choice{}, lacks: map[Place][]Missing{}, Timing: NotRecorded,
	}
	if found.Timed {
		p.Timing = records.AsSent
	}
	p.index = make(map[Place]int, len(p.groups))
	for i, g := range p.groups {
		p.index[g.Place] = i
	}
	for part, sheet := range found.Sheets {
		p.takeHoles(part, sheet.Holes)
		p.takeRemarks(part, sheet)
		p.takeCaveats(part, sheet)
	}
	if found.Uncompared {
		p.Missing = append(p.Missing, p.uncompared()...)
	}
	if found.InDoubt {
		p.Missing = append(p.Missing, p.inDoubt()...)
	}
	if p.derived != nil {
		p.Missing = append(p.Missing, p.derived.Missing...)
	}
	return p
}

func (p *Picture) takeHoles(part int, holes []Hole) {
	for _, h := range holes {
		place := h.Place()
		g := &p.groups[p.index[place]]
		if g.Part != part || !h.Test.Spoils(g.Span) {
			continue
		}
		h.Span = h.Span.Clip(g.Span)
		p.Missing, p.lacks[place] = append(p.Missing, h.Missing), append(p.lacks[place], h.Missing)
		if h.Unfilled {
			p.choices[place] = Choice{Unfilled: p.choices[place].Unfilled.Add(h.Span)}
		}
	}
}

func (p *Picture) takeRemarks(part int, sheet *Sheet) {
	for _, r := range sheet.Replaced {
		g := &p.groups[p.index[r.Place]]
		if r.Span = r.Span.Clip(g.Span); g.Part == part && !r.Span.Empty() {
			choice := p.choices[r.Place]
			choice.Replaced = append(choice.Replaced, r)
			p.choices[r.Place] = choice
		}
	}
	for _, c := range sheet.Clocks {
		if c.Span = c.Span.Clip(p.Parts[part].Span); !c.Span.Empty() {
			p.Clocks = addClock(p.Clocks, c)
		}
	}
	p.byRate = p.byRate || sheet.ByRate
	p.Unnumbered, p.looseEnded = addKinds(p.Unnumbered, sheet.Unnumbered), addKinds(p.looseEnded, sheet.LooseEnded)
}

func addKinds(list, more []Kinds) []Kinds {
	for _, k := range more {
		for _, kind := range k.Kinds {
			list = addKind(list, Place{k.Farm, sample.Group{Turbine: k.Turbine, Kind: kind}})
		}
	}
	return list
}

// Unrecorded gives the picture of an alert that its farm has not committed. No marker has gone out for it.
func Unrecorded(scope *Scope) (*Picture, error) {
	nothing := PieceFunc(func(Place, sample.Span) ([]records.Piece, error) { return nil, nil })
	return Assemble(scope, nothing, func(int) (records.Reason, string) { return NoQuorum, Words(NoQuorum) })
}

// Complete reports whether nothing is missing.
func (p *Picture) Complete() bool { return len(p.Missing) == 0 }

// Streams lists every stream that the picture should have: the rule's steps, its
// causes, then the related streams. The sensors of a group are adjacent.
func (p *Picture) Streams() []Stream {
	out := p.DerivedStreams()
	for _, g := range p.groups {
		for sensor := range p.Catalog.Kinds[g.Kind].Count {
			out = append(out, Stream{sensorID(g.Place, sensor), g.Span, g.Part == 0})
		}
	}
	return out
}

// DerivedStreams lists those of the rule's steps.
func (p *Picture) DerivedStreams() (out []Stream) {
	if p.derived != nil {
		for i := range p.derived.Streams {
			out = append(out, p.derived.Streams[i].Stream)
		}
	}
	return out
}

// Groups is Scope.Groups, worked out once. The caller must not change them.
func (p *Picture) Groups() []Group { return p.groups }

// Progress is how much of a picture's raw data is there.
type Progress struct {
	Streams, Whole int
	Share          float64 // Of all streams' time, from 0 to 1.
}

// Progress counts the raw streams.
func (p *Picture) Progress() Progress {
	var streams int
	var due, lacking float64
	for _, g := range p.groups {
		n := p.Catalog.Kinds[g.Kind].Count
		streams, due = streams+n, due+float64(n)*g.Span.Len().Seconds()
	}
	flawed := map[StreamID]bool{}
	for _, m := range p.Missing {
		if m.Step > 0 {
			continue
		}
		lacking += float64(m.Streams) * m.Span.Len().Seconds()
		for range m.Streams {
			flawed[m.StreamID] = true
			m.Key.Sensor++
		}
	}
	return Progress{streams, streams - len(flawed), max(0, 1-lacking/max(due, 1))}
}

// Revision is one saved version of an alert's record.
type Revision struct {
	Number int // From 1.
	State  records.State
	Saved  sample.Time
}
