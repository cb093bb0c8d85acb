package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
)

// part is one kind's sections of an entry. All the groups of a lane share the entry itself.
type part struct {
	*log.Entry
	data []byte
}

func partOf(e *log.Entry) part { return part{e, e.Data} }

// entry returns it with no other kind's data.
func (p part) entry() *log.Entry {
	own := *p.Entry
	own.Data = p.data
	return &own
}

// parts is a queue of those, which reuses its memory.
type parts struct {
	all   []part
	first int
}

func (q *parts) list() []part { return q.all[q.first:] }

func (q *parts) add(p part) {
	if len(q.all) == cap(q.all) && q.first > len(q.all)/4 {
		kept := copy(q.all, q.list())
		clear(q.all[kept:])
		q.all, q.first = q.all[:kept], 0
	}
	q.all = append(q.all, p)
}

func (q *parts) dropFirst() {
	q.all[q.first] = part{}
	q.first++
}

// addParts takes steady entries, in their order of arrival.
func (g *group) addParts(list []part) {
	if len(list) > 0 {
		const most = 4096
		due := min((list[len(list)-1].Span.To-list[0].Span.From)/g.shape.Period, most)
		for i := range g.shape.Sensors {
			s := g.sensor(uint16(i))
			s.kept = slices.Grow(s.kept, int(max(0, due+due/4)))
		}
	}
	for _, p := range list {
		g.add(p.entry())
	}
	g.settle()
}
