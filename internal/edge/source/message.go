package source

import (
	"encoding/binary"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Push is the next stretch of a group's channel.
type Push struct {
	Group sample.Group
	series.Stretch
}

// An encoded push is this header, its runs, and then a pushExtra if it has any of that:
//
//	turbine u32, kind u16, from i64, to i64, size of the runs u32
const pushHeader = 26

type pushExtra struct {
	_          struct{} `cbor:",toarray"`
	Holes      []series.Hole
	Heard      []byte
	HeardApart bool
	Caveats    records.Caveats
	Early      series.EarlySpans
}

var le = binary.LittleEndian

func (p *Push) append(dst []byte) []byte {
	dst = le.AppendUint32(dst, uint32(p.Group.Turbine))
	dst = le.AppendUint16(dst, uint16(p.Group.Kind))
	dst = le.AppendUint64(dst, uint64(p.Span.From))
	dst = le.AppendUint64(dst, uint64(p.Span.To))
	dst = le.AppendUint32(dst, uint32(len(p.Runs)))
	dst = append(dst, p.Runs...)
	if len(p.Holes)+len(p.Caveats)+len(p.Early) > 0 || p.HeardApart {
		dst = append(dst, records.Marshal(pushExtra{Holes: p.Holes, Heard: p.Heard, HeardApart: p.HeardApart, Caveats: p.Caveats, Early: p.Early})...)
	}
	return dst
}

func parsePush(body []byte) (p Push, ok bool) {
	if len(body) < pushHeader {
		return p, false
	}
	end := pushHeader + int(le.Uint32(body[22:]))
	if end > len(body) {
		return p, false
	}
	p.Group = sample.Group{Turbine: int(le.Uint32(body)), Kind: sample.KindID(le.Uint16(body[4:]))}
	p.Span = sample.Span{From: sample.Time(le.Uint64(body[6:])), To: sample.Time(le.Uint64(body[14:]))}
	p.Runs = body[pushHeader:end:end]
	if end == len(body) {
		return p, true
	}
	var extra pushExtra
	err := records.Unmarshal(body[end:], &extra)
	p.Holes, p.Heard, p.HeardApart, p.Caveats, p.Early = extra.Holes, extra.Heard, extra.HeardApart, extra.Caveats, extra.Early
	return p, err == nil
}

// outbox holds the pushes of one step: an entry's arrival, or a beat. They leave together, so each reader wakes once.
type outbox struct {
	isOpen bool
	edges  []string
	pushes []Push // One for each of those.
}

// push sends a stretch down a channel, to each edge whose tasks read it.
func (s *Stages) push(c *channel, stretch *series.Stretch) {
	for _, edge := range c.readers {
		if s.stalled(c) {
			held := *stretch
			s.emit(c, func() { s.post(edge, c.group, &held) })
		} else {
			s.post(edge, c.group, stretch)
		}
	}
}

func (s *Stages) post(edge string, g sample.Group, stretch *series.Stretch) {
	s.out.edges, s.out.pushes = append(s.out.edges, edge), append(s.out.pushes, Push{Group: g, Stretch: *stretch})
	if !s.out.isOpen {
		s.flush()
	}
}

// beginStep and endStep need s.mu held from one to the other.
func (s *Stages) beginStep() { s.out.isOpen = true }

func (s *Stages) endStep() {
	s.flush()
	s.out.isOpen = false
}

// flush sends what the outbox has. Only the last push to an edge hurries, and takes the others along in its frame.
func (s *Stages) flush() {
	for i, edge := range s.out.edges {
		switch p := &s.out.pushes[i]; {
		case edge == s.Self:
			s.reader.Push(edge, *p)
		case slices.Contains(s.out.edges[i+1:], edge):
			s.Mesh.Send(edge, mesh.SourcePush, mesh.OnBeat, p.append)
		default:
			s.Mesh.Send(edge, mesh.SourcePush, mesh.Now, p.append)
		}
	}
	clear(s.out.pushes)
	s.out.edges, s.out.pushes = s.out.edges[:0], s.out.pushes[:0]
}

func (s *Stages) receivePush(from string, body []byte) {
	if p, ok := parsePush(body); ok {
		s.reader.Push(from, p)
	}
}
