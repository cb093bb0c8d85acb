package main

import (
	"bytes"
	"math/bits"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Parser reads the generators' messages, and no other shape, into its Frame.
type Parser struct {
	Frame
	who                   []uint16
	spareDt, spareRaw, at []uint32
	sorted                bool
	sparePlaces           [1 << 16]uint8
}

func (p *Parser) reset(s *Schema, base int64) {
	if p.who == nil {
		const most = 1 << 16
		p.who, p.Dt, p.Raw, p.spareDt, p.spareRaw = make([]uint16, most), make([]uint32, most), make([]uint32, most), make([]uint32, most), make([]uint32, most)
		p.Count, p.at = make([]uint16, 1024), make([]uint32, 1024)
	}
	p.Count = p.Count[:len(s.Sensors)]
	clear(p.Count)
	p.Places = p.Places[:0]
	p.Base, p.who, p.Dt, p.Raw, p.sorted = base, p.who[:0], p.Dt[:0], p.Raw[:0], true
}

func (p *Parser) add(sensor uint16, dt uint64, raw uint32) {
	p.Count[sensor]++
	p.who, p.Dt, p.Raw = append(p.who, sensor), append(p.Dt, uint32(dt)), append(p.Raw, raw)
}

// finish sorts the samples by sensor.
func (p *Parser) finish() bool {
	if p.sorted {
		return true
	}
	var n uint32
	for i, c := range p.Count {
		p.at[i], n = n, n+uint32(c)
	}
	dt, raw := p.spareDt[:n], p.spareRaw[:n]
	for i, s := range p.who {
		dt[p.at[s]], raw[p.at[s]] = p.Dt[i], p.Raw[i]
		if p.Decimal {
			p.sparePlaces[p.at[s]] = p.Places[i]
		}
		p.at[s]++
	}
	copy(p.Places, p.sparePlaces[:])
	p.Dt, p.Raw, p.spareDt, p.spareRaw = dt, raw, p.Dt, p.Raw
	return true
}

// digits reads up to eight digits at once.
func digits(b []byte) (uint64, int) {
	w := le.Uint64(b) ^ 0x3030303030303030
	n := bits.TrailingZeros64((w+0x7676767676767676|w)&0x8080808080808080) >> 3
	w <<= uint(64 - 8*n)
	w = w * 2561 >> 8 & 0x00ff00ff00ff00ff * 6553601 >> 16 & 0x0000ffff0000ffff
	return w * 42949672960001 >> 32, n
}

// Line reads lines that begin with head, with one field and a 19-digit time. It reports false for any other.
func (p *Parser) Line(s *Schema, head string, b []byte, base int64) bool {
	p.reset(s, base)
	p.Decimal = true
	var cur uint16
	for len(b) > 0 {
		if len(b) < len(head) || string(b[:len(head)]) != head {
			return false
		}
		b = b[len(head):]
		name := s.names[cur]
		if len(b) < len(name) || string(b[:len(name)]) != name {
			next := s.next[cur]
			if name = s.names[next]; len(b) < len(name) || string(b[:len(name)]) != name {
				var ok bool
				if next, ok = s.byName[string(b[:bytes.IndexByte(b, '=')+1])]; !ok {
					return false
				}
				s.next[cur], name = next, s.names[next]
			}
			p.sorted, cur = p.sorted && next > cur, next
		}
		if b = b[len(name):]; len(b) < 22 {
			return false
		}
		var neg uint32
		if b[0] == '-' {
			neg = 1
		}
		v, n := digits(b[neg:])
		b = b[int(neg)+n:]
		places := 0
		if b[0] == '.' {
			var frac uint64
			frac, places = digits(b[1:])
			v, b = v*itens[places]+frac, b[1+places:]
			for ; len(b) > 0 && b[0]-'0' <= 9 && places < 12; b = b[1:] {
				v, places = v*10+uint64(b[0]-'0'), places+1
			}
		}
		if n == 0 || v >= 1<<31 || len(b) < 21 || b[0] != ' ' || b[20] != '\n' {
			return false
		}
		t1, n1 := digits(b[1:])
		t2, n2 := digits(b[9:])
		d1, d2, d3 := b[17]-'0', b[18]-'0', b[19]-'0'
		dt := t1*1e11 + t2*1000 + uint64(d1)*100 + uint64(d2)*10 + uint64(d3) - uint64(base)
		if n1+n2 != 16 || max(d1, d2, d3) > 9 || dt >= 1<<32 {
			return false
		}
		p.add(cur, dt, neg<<31|uint32(v))
		p.Places = append(p.Places, uint8(places))
		b = b[21:]
	}
	return p.finish()
}

// Sparkplug reads metrics of an alias, a time and a float.
func (p *Parser) Sparkplug(s *Schema, b []byte, base int64) bool {
	p.reset(s, base)
	p.Decimal = false
	var last uint16
	for len(b) >= 17 && b[0] == 0x12 {
		alias, at := uint16(b[3]), 4
		if alias >= 0x80 {
			alias, at = alias&0x7f|uint16(b[4])<<7, 5
		}
		w := le.Uint64(b[at:]) // The time's tag, six bytes of varint, and the float's tag.
		if b[2] != 0x10 || int(b[1]) != at+10 || w&0xff808080808080ff != 0x6500808080808018 || int(alias) >= len(p.Count) {
			return false
		}
		w >>= 8
		ms := w&0x7f | w>>1&(0x7f<<7) | w>>2&(0x7f<<14) | w>>3&(0x7f<<21) | w>>4&(0x7f<<28) | w>>5&(0x7f<<35)
		dt := ms*1e6 - uint64(base)
		if dt >= 1<<32 {
			return false
		}
		p.sorted, last = p.sorted && alias >= last, alias
		p.add(alias, dt, le.Uint32(b[at+8:]))
		b = b[at+12:]
	}
	return len(b) < 17 && p.finish()
}

// Batch reads one regular run for each sensor.
func (p *Parser) Batch(s *Schema, b []byte, base int64) bool {
	p.reset(s, base)
	p.Decimal = false
	for r := range sample.Runs(b) {
		for row := range r.Count {
			p.add(uint16(s.First[r.Kind]+r.First), uint64(int64(r.Time(row))-base), le.Uint32(r.Values[4*row:]))
		}
	}
	return true
}

func (p *Parser) Parse(l *Lane, b []byte, base int64) bool {
	switch l.Protocol {
	case sim.Line:
		return p.Line(l.Schema, l.Head, b, base)
	case sim.Sparkplug:
		return p.Sparkplug(l.Schema, b, base)
	}
	return p.Batch(l.Schema, b, base)
}
