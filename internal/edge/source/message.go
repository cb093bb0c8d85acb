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
	For      Audience
	Frontier Frontier
}

// Frontier says which of a channel's a push has moved (park.go).
type Frontier uint8

// The frontiers.
const (
	// Only is that of a channel which has no other.
	Only Frontier = iota
	// Ahead goes on by the clock, beyond one that is Parked.
	Ahead
	Parked
)

// Audience is the readers that a push is for. Tasks that test silence get a fast clock's samples later than the others do.
type Audience uint8

// The audiences.
const (
	Everybody Audience = iota
	AllButSilence
	OnlySilence
)

// A message has all of a step's pushes to one edge. Each is this header, its runs, and then a pushExtra if it has any of that:
//
//	turbine u32, kind u16, from i64, to i64, size of the runs u32, size of the extra u32
const pushHeader = 30

type pushExtra struct {
	_          struct{} `cbor:",toarray"`
	Holes      []series.Hole
	Heard      []byte
	HeardApart bool
	Caveats    records.Caveats
	For        Audience
	Frontier   Frontier
}

var le = binary.LittleEndian

func (p *Push) append(dst []byte) []byte {
	dst = le.AppendUint32(dst, uint32(p.Group.Turbine))
	dst = le.AppendUint16(dst, uint16(p.Group.Kind))
	dst = le.AppendUint64(dst, uint64(p.Span.From))
	dst = le.AppendUint64(dst, uint64(p.Span.To))
	dst = le.AppendUint32(dst, uint32(len(p.Runs)))
	var extra []byte
	if len(p.Holes)+len(p.Caveats) > 0 || p.HeardApart || p.For != Everybody || p.Frontier != Only {
		extra = records.Marshal(pushExtra{Holes: p.Holes, Heard: p.Heard, HeardApart: p.HeardApart, Caveats: p.Caveats, For: p.For, Frontier: p.Frontier})
	}
	return append(append(le.AppendUint32(dst, uint32(len(extra))), p.Runs...), extra...)
}

// parsePush reads a message's first, and returns the rest.
func parsePush(body []byte) (p Push, rest []byte, ok bool) {
	if len(body) < pushHeader {
		return p, nil, false
	}
	runsEnd := pushHeader + int(le.Uint32(body[22:]))
	end := runsEnd + int(le.Uint32(body[26:]))
	if end > len(body) {
		return p, nil, false
	}
	p.Group = sample.Group{Turbine: int(le.Uint32(body)), Kind: sample.KindID(le.Uint16(body[4:]))}
	p.Span = sample.Span{From: sample.Time(le.Uint64(body[6:])), To: sample.Time(le.Uint64(body[14:]))}
	p.Runs = body[pushHeader:runsEnd:runsEnd]
	if end == runsEnd {
		return p, body[end:], true
	}
	var extra pushExtra
	err := records.Unmarshal(body[runsEnd:end], &extra)
	p.Holes, p.Heard, p.HeardApart, p.Caveats, p.For, p.Frontier = extra.Holes, extra.Heard, extra.HeardApart, extra.Caveats, extra.For, extra.Frontier
	return p, body[end:], err == nil
}

// outbox holds the pushes of a lane's step. They leave together, so each reader wakes once.
type outbox []addressed

type addressed struct {
	edge   string
	pushes []Push
}

// push sends a stretch down a channel, to each edge whose tasks read it.
func (c *channel) push(stretch *series.Stretch, audience Audience, frontier Frontier) {
	p := Push{Group: c.group, Stretch: *stretch, For: audience, Frontier: frontier}
	for _, edge := range c.readers {
		if c.stalled() {
			held := p
			c.emit(func() { c.out.add(edge, &held) })
		} else {
			c.out.add(edge, &p)
		}
	}
}

func (out *outbox) add(edge string, p *Push) {
	i := slices.IndexFunc(*out, func(to addressed) bool { return to.edge == edge })
	if i < 0 {
		i, *out = len(*out), append(*out, addressed{edge: edge})
	}
	(*out)[i].pushes = append((*out)[i].pushes, *p)
}

func (to *addressed) append(dst []byte) []byte {
	for i := range to.pushes {
		dst = to.pushes[i].append(dst)
	}
	return dst
}

// flush sends what the outbox has.
func (l *lane) flush() {
	for i := range l.out {
		to := &l.out[i]
		switch {
		case len(to.pushes) == 0:
			continue
		case to.edge == l.Self:
			for n := range to.pushes {
				l.reader.Push(to.edge, to.pushes[n])
			}
			for n := range to.pushes {
				if c := l.channel(to.pushes[n].Group.Kind); c != nil {
					c.beginLull()
				}
			}
		default:
			l.Mesh.Send(to.edge, mesh.SourcePush, mesh.Now, to.append)
		}
		to.pushes = slices.Delete(to.pushes, 0, len(to.pushes))
	}
}

func (s *Stages) receivePush(from string, body []byte) {
	for p, rest, ok := parsePush(body); ok; p, rest, ok = parsePush(rest) {
		s.reader.Push(from, p)
	}
}
