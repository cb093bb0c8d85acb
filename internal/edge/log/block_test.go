package log

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestPlanesHaveEachFourthByte(t *testing.T) {
	for n := range 40 {
		words, want := make([]byte, 4*n), make([]byte, 4*n)
		for i := range words {
			words[i], want[i%4*n+i/4] = byte(7*i+1), byte(7*i+1)
		}
		if got := toPlanes(nil, words); !bytes.Equal(got, want) || !bytes.Equal(fromPlanes(got), words) {
			t.Errorf("%v gives %v", words, got)
		}
	}
}

// BenchmarkPack has a full segment of noisy values near one level.
func BenchmarkPack(b *testing.B) {
	s := newSegment(1, time.Now())
	for n := 0; s.memory < maxSegment; n++ {
		e := Entry{Turbine: 1 + n%18, Form: Field}
		for kind := range sample.KindID(60) {
			var body []byte
			for range 160 {
				body = le.AppendUint32(body, 0x42700000+rand.Uint32N(1<<17))
			}
			e.Kinds, e.Data = e.Kinds.Or(sample.KindsOf(kind)), AppendSection(e.Data, kind, body)
		}
		s.add(&record{stamp: Stamp(1 + n), Entry: e})
	}
	b.SetBytes(s.memory)
	var p packer
	for b.Loop() {
		p.pack(s)
	}
}
