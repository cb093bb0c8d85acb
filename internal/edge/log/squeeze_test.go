package log

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// anyRun has bytes that are often alike.
func anyRun(rng *rand.Rand, kind sample.KindID) []byte {
	some := func(n int) []byte {
		data, rarity := make([]byte, n), 1+rng.IntN(8)
		for i := range data {
			if rng.IntN(rarity) == 0 {
				data[i] = byte(rng.Uint32())
			}
		}
		return data
	}
	r := sample.Run{Kind: kind, Sensors: 1 + rng.IntN(30), Count: 1 + rng.IntN(12), Seq: rng.Uint64() >> rng.IntN(65), Wide: rng.IntN(3) == 0}
	r.Offset, r.Values = sample.Time(rng.IntN(3)-1), some(r.Count*r.Sensors*r.Width())
	if rng.IntN(3) == 0 {
		r.Times = some(8 * r.Count)
	}
	if rng.IntN(3) == 0 {
		r.Quality = some(r.Count * r.Sensors)
	}
	return r.Append(nil)
}

func FuzzSqueezing(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		f.Add(append(anyRun(rng, 1), anyRun(rng, 2)...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		end := 0
		for size, err := 0, error(nil); err == nil; size, err = new(sample.Run).Parse(data[end:]) {
			end += size
		}
		runs := data[:end]
		if got := unsqueeze(nil, squeeze(squeeze(nil, runs), runs), anyKind); !bytes.Equal(got, bytes.Repeat(runs, 2)) {
			t.Fatalf("%x comes back as %x", runs, got)
		}
	})
}

func TestEachKindOfALargeEntryIsReadFromItsTail(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		rng := rand.New(rand.NewPCG(2, 2))
		var entries []Entry
		for range 30 {
			e := r.entry(Batch, 0, 1, allKinds, sample.Span{From: sample.Now(), To: sample.Now() + sample.Second})
			for range rng.IntN(40) {
				e.Data = append(e.Data, anyRun(rng, sample.KindID(rng.IntN(3)))...)
			}
			time.Sleep(time.Second)
			r.put(e)
			entries = append(entries, e)
		}
		time.Sleep(2 * recent)
		for kind := range allKinds.All() {
			found := r.Read(Query{Turbine: 1, Kinds: sample.KindsOf(kind), Span: always})
			for _, e := range entries {
				if !has(found.Entries, e, kind) || r.Usage().Memory > 0 {
					t.Fatalf("kind %d of entry %d is wrong, or in memory", kind, e.ID.Number)
				}
			}
		}
	})
}

// BenchmarkFrame has ten rows of 1,000 noisy values near one level.
func BenchmarkFrame(b *testing.B) {
	var r record
	for kind := range sample.KindID(50) {
		run := sample.Run{Kind: kind, Sensors: 20, Count: 10}
		for range 200 {
			run.Values = le.AppendUint32(run.Values, 0x42700000+rand.Uint32N(1<<17))
		}
		r.Data = run.Append(r.Data)
	}
	b.SetBytes(r.size())
	var frame []byte
	for b.Loop() {
		frame = appendFrame(frame[:0], &r, 0, 1, 1)
	}
}
