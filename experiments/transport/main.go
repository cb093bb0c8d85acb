// Command transport compares windsnap's UDP transport with TLS over TCP, on the
// packet-level link. It needs root, for network namespaces. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/net/satlink"
)

// figures are one run's results, by name.
type figures map[string]float64

func (f figures) spread(name string, seconds []float64) {
	sorted := slices.Sorted(slices.Values(seconds))
	f[name+": median s"] = sorted[len(sorted)/2]
	if len(sorted) >= 100 {
		f[name+": p99 s"] = sorted[int(math.Ceil(0.99*float64(len(sorted))))-1]
	}
	f[name+": worst s"] = sorted[len(sorted)-1]
}

func one(size int) func() []int { return func() []int { return []int{size} } }

// bursts are the last half second of a lone alert's snapshot.
func bursts() func() []int {
	random := rand.New(rand.NewPCG(1, 1))
	return func() (sizes []int) {
		for range 20 {
			sizes = append(sizes, 50+random.IntN(1950))
		}
		return sizes
	}
}

func bulk(r *rig, f figures) {
	go r.flood()
	f["payload, first 10 s, %"] = r.use(10 * time.Second)
	f["payload, next 110 s, %"] = r.use(110 * time.Second)
}

func small(r *rig, f figures) {
	f.spread("20 kB burst", r.every(700*time.Millisecond, 200, satlink.Tail, bursts()))
}

func large(r *rig, f figures) {
	f.spread("150 kB", r.every(4*time.Second, 30, satlink.Tail, one(150_000)))
}

func busy(r *rig, f figures) {
	go r.flood()
	var alerts, tails []float64
	var all sync.WaitGroup
	all.Go(func() { alerts = r.every(200*time.Millisecond, 700, satlink.Urgent, one(200)) })
	all.Go(func() { tails = r.every(1400*time.Millisecond, 100, satlink.Tail, bursts()) })
	f["payload, %"] = r.use(140 * time.Second)
	all.Wait()
	f.spread("alert", alerts)
	f.spread("20 kB burst", tails)
}

func storm(r *rig, f figures) {
	go r.flood()
	time.Sleep(5 * time.Second)
	f.spread("100 kB of alerts", r.every(6*time.Second, 20, satlink.Urgent, one(100_000)))
}

// fade goes from 4 Mbps to 1 Mbps for 45 s, and back.
func fade(r *rig, f figures) {
	go r.flood()
	time.Sleep(20 * time.Second)
	r.fade(1e6)
	var alerts []float64
	var all sync.WaitGroup
	all.Go(func() { alerts = r.every(200*time.Millisecond, 225, satlink.Urgent, one(200)) })
	time.Sleep(5 * time.Second)
	f["payload at 1 Mbps, after 5 s, %"] = r.use(40 * time.Second)
	r.fade(4e6)
	f["payload in the 10 s after recovery, %"] = r.use(10 * time.Second)
	all.Wait()
	f["worst alert in the first 5 s, s"] = slices.Max(alerts[:25])
	f["worst alert later, s"] = slices.Max(alerts[25:])
}

var trials = []struct {
	name   string
	run    func(*rig, figures)
	losses []float64
}{
	{"bulk", bulk, []float64{0, 0.005, 0.02}},
	{"idle link", small, []float64{0.005, 0.02}},
	{"idle link", large, []float64{0.005}},
	{"beside bulk", busy, []float64{0.005, 0.02}},
	{"beside bulk", storm, []float64{0.005, 0.02}},
	{"fade", fade, []float64{0.005}},
}

func main() {
	runs := flag.Int("runs", 3, "runs of each trial, each with its own seed")
	list := flag.String("transports", "udp,bbr,cubic", "which to measure")
	flag.Parse()
	kinds := strings.Split(*list, ",")
	var (
		all    sync.WaitGroup
		report []func()
	)
	for _, trial := range trials {
		for _, loss := range trial.losses {
			results := map[string][]figures{}
			for _, kind := range kinds {
				for run := range *runs {
					f := figures{}
					results[kind] = append(results[kind], f)
					all.Go(func() {
						ctx, stop := context.WithCancel(context.Background())
						defer stop()
						trial.run(newRig(ctx, kind, loss, uint64(run+1)), f)
					})
				}
			}
			report = append(report, func() { printRows(fmt.Sprintf("%s, %g%% loss", trial.name, 100*loss), kinds, results) })
		}
	}
	all.Wait()
	fmt.Printf("| Trial | Figure | %s |\n|---|---|%s\n", strings.Join(kinds, " | "), strings.Repeat("---|", len(kinds)))
	for _, rows := range report {
		rows()
	}
}

func printRows(trial string, kinds []string, results map[string][]figures) {
	for _, name := range slices.Sorted(maps.Keys(results[kinds[0]][0])) {
		format := "%.2f"
		if strings.HasSuffix(name, "%") {
			format = "%.1f"
		}
		fmt.Printf("| %s | %s |", trial, name)
		for _, kind := range kinds {
			var cells []string
			for _, f := range results[kind] {
				cells = append(cells, fmt.Sprintf(format, f[name]))
			}
			fmt.Printf(" %s |", strings.Join(cells, ", "))
		}
		fmt.Println()
	}
}
