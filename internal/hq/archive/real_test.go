package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// realMachines starts machines on loopback TLS and real files.
func realMachines(t testing.TB, dirs ...string) (machines []*Archive) {
	authority, peers := must.Get(trust.NewAuthority()), map[string]string{}
	var nets []*mtls.TLS
	for i := range dirs {
		name := fmt.Sprint("hq-", i)
		nets = append(nets, must.Get(mtls.NewTLS("127.0.0.1:0", must.Get(authority.Issue(trust.Identity{Role: trust.HQ, Name: name})))))
		peers[name] = nets[i].Addr().String()
	}
	for i, dir := range dirs {
		a := must.Get(Open(Config{Name: fmt.Sprint("hq-", i), Peers: peers, Dir: dir, FS: vfs.Default, Net: nets[i]}))
		t.Cleanup(func() { a.Close(); nets[i].Close() })
		machines = append(machines, a)
	}
	for _, a := range machines {
		if err := a.Barrier(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	return machines
}

func TestBackupWithRealFilesAndSockets(t *testing.T) {
	a, saved, restored := realMachines(t, t.TempDir())[0], t.TempDir(), t.TempDir()
	must.Get(a.Write(t.Context(), &Batch{Pieces: []FarmPiece{piece(1, 0), piece(1, 1)}}))
	dial := func(ctx context.Context, addr string) (net.Conn, error) { return a.cfg.Net.Dial(ctx, addr, Service) }
	must.Get(Backup(t.Context(), dial, []string{a.cfg.Peers[a.cfg.Name]}, vfs.Default, saved))
	must.Get(Restore(t.Context(), vfs.Default, saved, restored))
	for _, a := range realMachines(t, t.TempDir(), restored, t.TempDir()) {
		if err := holds(t.Context(), a, 1, 0, 2); err != nil {
			t.Error(err)
		}
	}
}

// testdata/v1 was written by format version 1: pieces 0 to 2 of turbine 1 in the index
// and a pack, and 3 and 4 only in the ledger's log. Every later release must open it.
func TestOpensFormatVersion1(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	if err := holds(t.Context(), realMachines(t, dir)[0], 1, 0, 5); err != nil {
		t.Error(err)
	}
}

// BenchmarkWrite writes batches of eight 4 kB pieces and one record.
func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct{ machines, writers int }{{1, 1}, {3, 1}, {3, 100}} {
		b.Run(fmt.Sprintf("machines=%d/writers=%d", c.machines, c.writers), func(b *testing.B) {
			machines := realMachines(b, []string{b.TempDir(), b.TempDir(), b.TempDir()}[:c.machines]...)
			data, times := make([]byte, 4000), make([]time.Duration, b.N)
			b.SetBytes(int64(8 * len(data)))
			b.ResetTimer()
			var writers sync.WaitGroup
			for farm := range c.writers {
				writers.Go(func() {
					for i := farm; i < b.N; i += c.writers {
						batch := &Batch{Set: []Pair{{Key: fmt.Append(nil, i), Value: data[:300]}}}
						for kind := range 8 {
							group := sample.Group{Turbine: rand.IntN(90), Kind: sample.KindID(kind)}
							batch.Pieces = append(batch.Pieces, FarmPiece{Farm: farm, Piece: records.Piece{Group: group, Span: seconds(i, i+1), Data: data}})
						}
						start := time.Now()
						must.Get(machines[farm%c.machines].Write(b.Context(), batch))
						times[i] = time.Since(start)
					}
				})
			}
			writers.Wait()
			b.StopTimer()
			slices.Sort(times)
			for name, at := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
				b.ReportMetric(times[at].Seconds()*1000, name)
			}
		})
	}
}
