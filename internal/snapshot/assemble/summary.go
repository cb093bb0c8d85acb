package assemble

import (
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrDigest reports a piece whose samples are not those that its markers stand for.
var ErrDigest = errors.New("a piece does not match its markers' digest")

// Summary is all that checking needs of one piece: its gaps, and the times and
// sequence numbers at which each sensor's samples begin, break and end.
type Summary struct {
	_     struct{} `cbor:",toarray"`
	Span  sample.Span
	Gaps  []records.Gap
	Lanes []lane
	Mark  records.Mark `cbor:"-"`
}

// markedSummary is how a Summary with a mark is stored. One with none is stored bare, as release 0.1.0 did.
type markedSummary struct {
	Summary *Summary     `cbor:"1,keyasint"`
	Mark    records.Mark `cbor:"2,keyasint"`
}

// Encode returns the bytes to store.
func (s *Summary) Encode() []byte {
	if !s.Mark.Given() {
		return records.Marshal(s)
	}
	return records.Marshal(markedSummary{s, s.Mark})
}

// DecodeSummary is the reverse of Encode.
func DecodeSummary(data []byte) (*Summary, error) {
	const mapOfTwo = 0xa2 // In CBOR, which follows the format version.
	s := &Summary{}
	if len(data) < 2 || data[1] != mapOfTwo {
		return s, records.Unmarshal(data, s)
	}
	marked := markedSummary{Summary: s}
	err := records.Unmarshal(data, &marked)
	s.Mark = marked.Mark
	return s, err
}

// lane is the stretches that adjacent sensors share, by rising time.
type lane struct {
	_              struct{} `cbor:",toarray"`
	First, Sensors int
	Stretches      []stretch
}

// lanes cover every sensor up to the highest that was seen, by rising sensor and without overlap.
type lanes []lane

// split makes a lane begin at a sensor, and returns its index.
func (list *lanes) split(sensor int) int {
	i, found := slices.BinarySearchFunc(*list, sensor, func(l lane, sensor int) int { return l.First - sensor })
	if found {
		return i
	}
	end := 0
	if i > 0 {
		end = (*list)[i-1].First + (*list)[i-1].Sensors
	}
	switch {
	case sensor < end:
		before := &(*list)[i-1]
		before.Sensors = sensor - before.First
		*list = slices.Insert(*list, i, lane{First: sensor, Sensors: end - sensor, Stretches: slices.Clone(before.Stretches)})
	case sensor > end:
		*list = append(*list, lane{First: end, Sensors: sensor - end})
		i++
	}
	return i
}

// add gives a lane's stretches to all that it covers. They are out of order until join is called.
func (list *lanes) add(l lane) {
	for i, end := list.split(l.First), list.split(l.First+l.Sensors); i < end; i++ {
		own := &(*list)[i]
		own.Stretches = append(own.Stretches, l.Stretches...)
	}
}

// join sorts each lane's stretches, and joins each incarnation's.
func (list *lanes) join(how func([]stretch) []stretch) {
	for i := range *list {
		own := &(*list)[i]
		own.Stretches = joinEach(own.Stretches, how)
	}
}

// Summarize decodes a piece, and checks it against its mark. One that fails is changed into a gap, so
// that nothing of it is ever served, and the error says why.
func Summarize(piece *records.Piece) (*Summary, error) {
	runs, err := salvage(piece)
	if err == nil && piece.Mark.Given() && sample.Digest(runs, piece.Span) != piece.Mark.Digest {
		runs, err = nil, ErrDigest
		Void(piece, DigestMismatch)
	}
	return summarize(piece, runs, piece.Filled()), err
}

// Void changes a piece into a gap that may yet be filled. What the farm said of its own gaps stays.
func Void(piece *records.Piece, reason records.Reason) {
	gaps := slices.Clone(piece.Gaps)
	for _, span := range piece.Filled() {
		gaps = append(gaps, records.Gap{Span: span, Reason: reason, Open: true})
	}
	piece.Data, piece.Gaps, piece.Mark.Digest = nil, gaps, 0
}

// salvage decodes a piece, or changes it into a gap.
func salvage(piece *records.Piece) ([]byte, error) {
	runs, err := decode(piece)
	if err != nil {
		piece.Data, piece.Gaps = nil, []records.Gap{{Span: piece.Span, Reason: Unreadable}}
		piece.Mark.Digest = 0
	}
	return runs, err
}

// decode returns a piece's runs, once it is safe to range over them and clip them.
func decode(piece *records.Piece) ([]byte, error) {
	if len(piece.Data) == 0 {
		return nil, nil
	}
	runs, err := codec.Decode(piece.Data)
	if err != nil {
		return nil, fmt.Errorf("decode piece: %w", err)
	}
	var r sample.Run
	for rest := runs; len(rest) > 0; {
		n, err := r.Parse(rest)
		if err != nil {
			return nil, err
		}
		if r.Kind != piece.Group.Kind {
			return nil, fmt.Errorf("a piece of kind %d holds kind %d", piece.Group.Kind, r.Kind)
		}
		if !rises(&r) {
			return nil, errors.New("a piece's times do not rise")
		}
		rest = rest[n:]
	}
	return runs, nil
}

func rises(r *sample.Run) bool {
	if r.Start < 0 || r.Start > sample.Forever {
		return false
	}
	if r.Times == nil {
		return r.Count == 1 || r.Step > 0 && r.Step <= sample.Forever/sample.Time(r.Count)
	}
	for row := 1; row < r.Count; row++ {
		if r.Time(row) <= r.Time(row-1) {
			return false
		}
	}
	return true
}

// summarize describes the rows that lie within some spans.
//
// Where samples have no numbers, nothing shows that two of them aren't neighbours. So stretches are joined
// only where all of a sensor's rows are in sight: in one lane, and within one span.
func summarize(piece *records.Piece, runs []byte, within sample.Spans) *Summary {
	var lanes lanes
	var rows int
	for r := range sample.Runs(runs) {
		rows += r.Count
		lanes.split(r.First)
		lanes.split(r.First + r.Sensors)
	}
	trickle := trickleLimit(piece, len(lanes), rows)
	for _, span := range within {
		lists := make([][]stretch, len(lanes))
		for r := range sample.Runs(runs) {
			part := r.Clip(span)
			for i, end := lanes.split(r.First), lanes.split(r.First+r.Sensors); i < end; i++ {
				lists[i] = appendStretches(lists[i], &part)
			}
		}
		for i, list := range lists {
			joined := joinEach(list, func(life []stretch) []stretch { return joinJittered(joinRegular(life), trickle) })
			lanes[i].Stretches = append(lanes[i].Stretches, joined...)
		}
	}
	return &Summary{Span: piece.Span, Gaps: piece.Gaps, Lanes: lanes, Mark: piece.Mark}
}

func appendStretches(list []stretch, r *sample.Run) []stretch {
	restated := func(q byte) bool { return sample.Quality(q)&sample.Restated != 0 }
	if r.Count > 2 && r.Times == nil && !slices.ContainsFunc(r.Quality, restated) {
		return append(list, stretch{
			Incarnation: r.Incarnation, Seq: r.Seq, Count: r.Count,
			Start: r.Start, End: r.End(), Min: r.Step, Max: r.Step, Offset: r.Offset,
		})
	}
	for row := range r.Count {
		t := r.Time(row)
		list = append(list, stretch{
			Incarnation: r.Incarnation, Seq: r.Seq + uint64(row), Count: 1,
			Start: t, End: t, Offset: r.Offset, Restated: restated(byte(r.QualityAt(row, 0))),
		})
	}
	return list
}
