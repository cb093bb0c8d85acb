package source

import (
	"encoding/binary"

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

// push sends a stretch down a channel, to each edge whose tasks read it.
func (s *Stages) push(c *channel, stretch series.Stretch) {
	for _, edge := range c.readers {
		s.emit(c, func() {
			p := Push{Group: c.group, Stretch: stretch}
			if edge == s.Self {
				s.reader.Push(edge, p)
				return
			}
			s.Mesh.Send(edge, mesh.SourcePush, mesh.Now, p.append)
		})
	}
}

func (s *Stages) receivePush(from string, body []byte) {
	if p, ok := parsePush(body); ok {
		s.reader.Push(from, p)
	}
}
