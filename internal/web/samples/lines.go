package samples

import (
	"iter"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// A sample's text is 60 times larger than the sample, so it is made for at most sliceRows of one sensor at a time.
const sliceRows = 8192

// passage is a part of a download that is ready, or the lines of one sensor whose text is yet to be made.
type passage struct {
	data   []byte
	lines  *api.Lines
	sensor int
	err    error
}

// linesOf divides some sensors of one group. Those of a short group share the text of its rows.
func linesOf(group []assemble.StreamID, runs []byte) iter.Seq[passage] {
	var rows int
	for r := range sample.Runs(runs) {
		rows += r.Count
	}
	if rows > sliceRows {
		return slicesOf(group, runs)
	}
	lines := newLines(group[0])
	for r := range sample.Runs(runs) {
		lines.Add(r)
	}
	return func(yield func(passage) bool) {
		for _, id := range group {
			if !yield(passage{lines: lines, sensor: id.Key.Sensor}) {
				return
			}
		}
	}
}

func newLines(id assemble.StreamID) *api.Lines {
	return api.NewLines(id.Place().Farm, id.Place().Turbine)
}

// slicesOf divides each sensor of a long group.
func slicesOf(group []assemble.StreamID, runs []byte) iter.Seq[passage] {
	return func(yield func(passage) bool) {
		for _, id := range group {
			next, room := passage{lines: newLines(id), sensor: id.Key.Sensor}, sliceRows
			for r := range sample.Runs(runs) {
				column, _ := r.Column(id.Key.Sensor - 1)
				for from := 0; from < column.Count; {
					part := column.Rows(from, min(from+room, column.Count))
					next.lines.Add(&part)
					from, room = from+part.Count, room-part.Count
					if room > 0 {
						continue
					}
					if !yield(next) {
						return
					}
					next.lines, room = newLines(id), sliceRows
				}
			}
			if !yield(next) {
				return
			}
		}
	}
}

// texts has buffers that have been sent.
var texts = sync.Pool{New: func() any { return new([]byte) }}

func textOf(p passage) (*[]byte, error) {
	if p.lines == nil {
		return &p.data, p.err
	}
	text := texts.Get().(*[]byte)
	*text = p.lines.Append((*text)[:0], p.sensor)
	return text, nil
}
