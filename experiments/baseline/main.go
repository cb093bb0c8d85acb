// Command baseline measures what stock parts achieve on windsnap's scenarios: Parquet
// with zstd, written 30 s after the alert and copied over TCP. See README.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/story"
)

// limits end a run that would take too long.
var limits = map[string]time.Duration{"bbr": 20 * time.Minute, "cubic": 10 * time.Minute}

func main() {
	list := flag.String("scenarios", "single,storm,wide,whole-farm,busy", "which to run")
	seeds := flag.Uint64("seeds", 3, "run with each seed from 1 to this")
	chosen := flag.String("format", "series/RLE_DICTIONARY/best", "one of those that -compare lists")
	compare := flag.Bool("compare", false, "only compare the formats, on seed 1")
	flag.Parse()
	names := strings.Split(*list, ",")
	if *compare {
		compareFormats(names)
		return
	}
	i := slices.IndexFunc(formats, func(f format) bool { return f.name == *chosen })
	if i < 0 {
		log.Fatalf("no format is named %s", *chosen)
	}
	// All files are written first, so that no run's copying competes with that for the CPU.
	var runs []func() string
	for _, name := range names {
		for seed := uint64(1); seed <= *seeds; seed++ {
			model, snapshots := tell(name, seed)
			writeAll(model, snapshots, formats[i])
			for _, algorithm := range []string{"bbr", "cubic"} {
				runs = append(runs, func() string { return run(name, seed, snapshots, algorithm) })
			}
		}
	}
	fmt.Println("| Scenario | Class | TCP | Seed | Snapshots | M samples | MB | Bits a sample | Picture median s | p99 s | Max s |")
	fmt.Println("|" + strings.Repeat("---|", 11))
	var all sync.WaitGroup
	for _, run := range runs {
		all.Go(func() { fmt.Print(run()) })
	}
	all.Wait()
}

func compareFormats(names []string) {
	for _, name := range names {
		model, snapshots := tell(name, 1)
		snapshots = snapshots[:min(len(snapshots), 30)]
		for _, s := range snapshots { // Every tenth file of a very large snapshot.
			if n := 0; len(s.files) > 50 {
				s.files = slices.DeleteFunc(s.files, func(*file) bool { n++; return n%10 != 0 })
			}
		}
		for _, f := range formats {
			writeAll(model, snapshots, f)
			var samples, bytes, seconds float64
			for _, s := range snapshots {
				for _, file := range s.files {
					samples, bytes, seconds = samples+float64(file.samples), bytes+float64(len(file.data)), seconds+file.took.Seconds()
				}
			}
			fmt.Printf("| %s | %s | %.2f bits a sample | %.1f M samples a second |\n", name, f.name, 8*bytes/samples, samples/seconds/1e6)
		}
	}
}

// run returns a row of results for each class of the scenario.
func run(name string, seed uint64, snapshots []*snapshot, algorithm string) (rows string) {
	var (
		jobs  []*job
		links sync.WaitGroup
	)
	for farm := 1; ; farm++ {
		own := schedule(snapshots, farm)
		if own == nil {
			break
		}
		jobs = append(jobs, own...)
		links.Go(func() { copyAll(own, algorithm, 100*seed+uint64(farm), limits[algorithm]) })
	}
	links.Wait()
	for _, class := range []story.Class{story.Single, story.Storm, story.Wide, story.WholeFarm} {
		if own := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.of.class != class }); len(own) > 0 {
			rows += fmt.Sprintf("| %s | %s | %s | %d | %s |\n", name, class, algorithm, seed, summary(own))
		}
	}
	return rows
}

func summary(jobs []*job) string {
	var samples, bytes, saved float64
	pictures := map[*snapshot]float64{}
	for _, j := range jobs {
		samples, bytes = samples+float64(j.samples), bytes+float64(len(j.data))
		seconds := math.Inf(1)
		if j.synced > 0 {
			seconds, saved = (j.synced - j.of.at).Seconds(), saved+float64(len(j.data))
		}
		pictures[j.of] = max(pictures[j.of], seconds)
	}
	var sorted []float64
	for _, seconds := range pictures {
		sorted = append(sorted, seconds)
	}
	slices.Sort(sorted)
	row := fmt.Sprintf("%d | %.1f | %.1f | %.2f", len(sorted), samples/1e6, bytes/1e6, 8*bytes/samples)
	for _, share := range []float64{0.5, 0.99, 1} {
		if seconds := sorted[int(math.Ceil(share*float64(len(sorted))))-1]; !math.IsInf(seconds, 1) {
			row += fmt.Sprintf(" | %.1f", seconds)
		} else {
			row += fmt.Sprintf(" | stopped at %.0f%% of the bytes", 100*saved/bytes)
		}
	}
	return row
}
