package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var cat, lanes = Site()

func perSample(b *testing.B, n int) { b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/sample") }

func TestFramesHaveEveryBitThatWasSent(t *testing.T) {
	var p Parser
	room := make([]float64, 1<<16)
	samples, wire, frame := map[sim.Protocol]int{}, map[sim.Protocol]int{}, map[sim.Protocol]int{}
	for _, l := range lanes {
		for n := range 10 {
			body, count := l.Message(n)
			if !p.Parse(l, body, int64(l.Span(n).From)) || len(p.Dt) != count {
				t.Fatal(l.Protocol, l.T.ID, len(p.Dt), count, string(bytes.Split(body, []byte("\n"))[len(p.Dt)]))
			}
			samples[l.Protocol] += count
			wire[l.Protocol] += len(body)
			frame[l.Protocol] += len(p.Append(nil))
			values, i := p.Values(room), 0
			for s, points := range l.Points(n) {
				for _, pt := range points {
					if l.Protocol == sim.Line {
						pt.Value, _ = strconv.ParseFloat(string(sim.AppendDecimal(nil, pt.Value)), 64)
					}
					if int(p.Count[s]) != len(points) || math.Float64bits(pt.Value) != math.Float64bits(values[i]) || int64(pt.Time) != p.Base+int64(p.Dt[i]) {
						t.Fatal(l.Protocol, s, pt, values[i])
					}
					i++
				}
			}
		}
	}
	t.Log("samples/s", samples, "wire B/s", wire, "frame B/s", frame, "kinds", len(cat.Kinds), "sensors", len(lanes[0].Sensors), len(lanes[1].Sensors), len(lanes[2].Sensors))
}

func BenchmarkParse(b *testing.B) {
	for _, name := range []string{"line", "line-shuffled", "sparkplug", "batch"} {
		b.Run(name, func(b *testing.B) {
			var mine []*Lane
			var bodies [][]byte
			total := 0
			for _, l := range lanes {
				if string(l.Protocol)[:4] != name[:4] {
					continue
				}
				body, n := l.Message(0)
				if name == "line-shuffled" {
					lines := slices.Collect(bytes.Lines(body))
					rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
					body = bytes.Join(lines, nil)
				}
				mine, bodies, total = append(mine, l), append(bodies, body), total+n
			}
			var p Parser
			var out []byte
			for b.Loop() {
				for i, l := range mine {
					if !p.Parse(l, bodies[i], int64(l.Span(0).From)) {
						b.Fatal()
					}
					out = p.Append(out[:0])
				}
			}
			perSample(b, total)
		})
	}
}

// One edge's share: nine turbines at the usual rates.
func nine() []*Lane {
	return slices.DeleteFunc(slices.Clone(lanes), func(l *Lane) bool { return cat.Farm(1).Turbine(l.T.ID).Hz != 0 })[:27]
}

func BenchmarkShared(b *testing.B) {
	for _, scenario := range []string{"single", "rules"} {
		for _, mode := range []string{"eager", "guard"} {
			b.Run(scenario+"/"+mode, func(b *testing.B) {
				rules, room := Rules(scenario, cat), make([]float64, 1<<16)
				var engines []*Engine
				var frames [][10]Frame
				total := 0
				for _, l := range nine() {
					var fs [10]Frame
					var p Parser
					for n := range fs {
						body, count := l.Message(n)
						p.Parse(l, body, int64(l.Span(n).From))
						fs[n], total = Frame{p.Base, p.Decimal, slices.Clone(p.Places), slices.Clone(p.Count), slices.Clone(p.Dt), slices.Clone(p.Raw)}, total+count
					}
					engines, frames = append(engines, NewEngine(cat, l, rules, mode == "eager")), append(frames, fs)
				}
				for n := 0; b.Loop(); n++ {
					for i, e := range engines {
						e.Take(&frames[i][n%10], room)
						frames[i][n%10].Base += 1e9
					}
				}
				perSample(b, total/10)
				var s Engine
				for _, e := range engines {
					s.Limits, s.Windows, s.Keys, s.Bytes, s.Wakes = s.Limits+e.Limits, s.Windows+e.Windows, s.Keys+e.Keys, s.Bytes+e.Bytes, s.Wakes+e.Wakes
				}
				for k, v := range map[string]float64{"limits": float64(s.Limits), "windows": float64(s.Windows), "keys": float64(s.Keys), "MiB": float64(s.Bytes >> 20), "wakes/tick": float64(s.Wakes) / float64(b.N)} {
					b.ReportMetric(v, k)
				}
			})
		}
	}
}

func BenchmarkBytes(b *testing.B) {
	src, dst := make([]byte, 256<<20), make([]byte, 256<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(src))
	copy(dst, src)
	gcm := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(src[:16]))))
	const n = 16 << 10
	for name, f := range map[string]func(at int){
		"copy-cold": func(at int) { copy(dst[at:], src[at:at+n]) },
		"crc32c":    func(int) { crc32.Checksum(src[:n], crc32.MakeTable(crc32.Castagnoli)) },
		"aes-gcm":   func(int) { gcm.Seal(dst[:0], src[:12], src[:n], nil) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(n)
			for at := 0; b.Loop(); at = (at + n) % len(src) {
				f(at)
			}
		})
	}
}
