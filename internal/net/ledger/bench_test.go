package ledger

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
)

type stateless struct{}

func (stateless) Apply(uint64, []byte)    {}
func (stateless) Snapshot() func() []byte { return func() []byte { return nil } }
func (stateless) Restore([]byte) error    { return nil }

// realGroup starts members on loopback TLS and real files, and returns them with the leader first.
func realGroup(b *testing.B, size int) []*Group {
	authority, peers := must(trust.NewAuthority()), map[string]string{}
	nets := map[string]*mtls.TLS{}
	for i := range size {
		name := fmt.Sprint("edge-", i)
		nets[name] = must(mtls.NewTLS("127.0.0.1:0", must(authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: name}))))
		peers[name] = nets[name].Addr().String()
	}
	var groups []*Group
	for name, net := range nets {
		g := must(Open(Config{Name: name, Peers: peers, Dir: b.TempDir(), FS: vfs.Default, Net: net, Machine: stateless{}}))
		b.Cleanup(func() { g.Close(); net.Close() })
		groups = append(groups, g)
	}
	for _, g := range groups {
		check(g.Barrier(b.Context()))
	}
	i := slices.IndexFunc(groups, func(g *Group) bool { return g.Leader() == g.cfg.Name })
	groups[0], groups[i] = groups[i], groups[0]
	return groups
}

func reportTimes(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for name, at := range map[string]int{"p50-ms": len(times) / 2, "p99-ms": len(times) * 99 / 100, "max-ms": len(times) - 1} {
		b.ReportMetric(times[at].Seconds()*1000, name)
	}
}

// BenchmarkCommit commits 200 bytes at a time, from a follower.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{1, 3, 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			g := realGroup(b, size)[size-1]
			var times []time.Duration
			for b.Loop() {
				start := time.Now()
				check(g.Commit(b.Context(), make([]byte, 200)))
				times = append(times, time.Since(start))
			}
			reportTimes(b, times)
		})
	}
}

// BenchmarkFailover times a commit from the moment that the leader of ten stops.
func BenchmarkFailover(b *testing.B) {
	var times []time.Duration
	for b.Loop() {
		groups := realGroup(b, 10)
		groups[0].Close()
		start := time.Now()
		check(groups[1].Commit(b.Context(), []byte("x")))
		times = append(times, time.Since(start))
		for _, g := range groups {
			g.Close()
		}
	}
	reportTimes(b, times)
}

// BenchmarkIdle reports the mean share of a core that one of ten idle members takes.
func BenchmarkIdle(b *testing.B) {
	realGroup(b, 10)
	used := func() int64 {
		var usage syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	time.Sleep(time.Second)
	before := used()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(used()-before)/float64(b.Elapsed())/10, "%core/member")
}
