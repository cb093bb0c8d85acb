// Command baseline measures what stock parts achieve on windsnap's scenarios: slices of
// Parquet with zstd, sent over TCP as they happen, earliest deadline first. See README.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// limit ends a run that would take too long.
const limit = 20 * time.Minute

// tuning is how the files are sent.
type tuning struct {
	algorithm          string
	connections, spare int
	twice              time.Duration
	pace               float64
}

func main() {
	list := flag.String("scenarios", "single,storm,wide,whole-farm,busy", "which to run")
	seeds := flag.Uint64("seeds", 3, "how many seeds to run")
	firstSeed := flag.Uint64("seed", 1, "the first seed")
	chosen := flag.String("format", "differences/BYTE_STREAM_SPLIT/best", "one of those that -compare lists")
	compare := flag.Bool("compare", false, "only compare the formats, on the first seed")
	after := flag.String("slices", "0s,10s,20s,25s,28s,29.3s,29.8s,30s", "when to cut a slice, after the alert; the last must be 30s")
	var t tuning
	flag.StringVar(&t.algorithm, "tcp", "bbr", "the congestion control")
	flag.IntVar(&t.connections, "connections", 4, "connections a farm")
	flag.IntVar(&t.spare, "spare", 10, "more connections, for the slices that go twice: 0, or 2 and more")
	flag.DurationVar(&t.twice, "twice", 2500*time.Millisecond, "a slice goes twice if it is cut less than this before its deadline")
	flag.Float64Var(&t.pace, "pace", 0.99, "the share of the line rate to send at")
	flag.Parse()

	names := strings.Split(*list, ",")
	format := slices.IndexFunc(formats, func(f format) bool { return f.name == *chosen })
	if format < 0 {
		log.Fatalf("no format is named %s", *chosen)
	}
	var cuts []time.Duration
	for text := range strings.SplitSeq(*after, ",") {
		cuts = append(cuts, must.Get(time.ParseDuration(text)))
	}
	if slices.Max(cuts) != window || t.connections < 1 || t.spare < 0 || t.spare == 1 {
		log.Fatal("-slices must end at 30s, -connections be 1 or more, and -spare be 0, or 2 or more")
	}

	if *compare {
		compareFormats(names, *firstSeed, cuts)
		return
	}

	// All files are written first, so that no run's copying competes with that for the CPU.
	var runs []func() string
	for _, name := range names {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			model, snapshots, failures := tell(name, seed)
			files := slice(model, snapshots, cuts)
			writeAll(model, files, formats[format])
			runs = append(runs, func() string {
				t.copyAll(files, failures, seed)
				return report(name, seed, snapshots, files)
			})
		}
	}
	fmt.Println("| Scenario | Class | Seed | Snapshots | M samples | MB | Bits a sample | Picture median s | p99 s | Max s |")
	fmt.Println("|" + strings.Repeat("---|", 10))
	var all sync.WaitGroup
	for _, run := range runs {
		all.Go(func() { fmt.Print(run()) })
	}
	all.Wait()
}

// compareFormats writes the slices of up to 30 snapshots of each scenario in each format.
func compareFormats(names []string, seed uint64, cuts []time.Duration) {
	for _, name := range names {
		model, snapshots, _ := tell(name, seed)
		files := slice(model, snapshots[:min(len(snapshots), 30)], cuts)
		if n := 0; len(snapshots) == 1 && len(files) > 50 { // Every tenth file of a very large snapshot.
			files = slices.DeleteFunc(files, func(*file) bool { n++; return n%10 != 0 })
		}
		for _, f := range formats {
			writeAll(model, files, f)
			var samples, bytes, seconds float64
			for _, file := range files {
				samples, bytes, seconds = samples+float64(file.samples), bytes+float64(len(file.data)), seconds+file.took.Seconds()
			}
			fmt.Printf("| %s | %s | %.2f bits a sample | %.1f M samples a second |\n", name, f.name, 8*bytes/samples, samples/seconds/1e6)
		}
	}
}

// copyAll plays a run in real time, each farm on a link of its own.
func (t tuning) copyAll(files []*file, failures []failure, seed uint64) {
	byFarm := map[int][]*file{}
	for _, f := range files {
		byFarm[f.farm] = append(byFarm[f.farm], f)
	}
	var links sync.WaitGroup
	for farm, own := range byFarm {
		links.Go(func() { t.copyFarm(own, failures, 100*seed+uint64(farm)) })
	}
	links.Wait()
}

func (t tuning) copyFarm(files []*file, failures []failure, seed uint64) {
	schedule(files)
	conditions := link.Standard()
	l := must.Get(link.New(conditions, seed))
	defer l.Close()
	for _, f := range failures {
		f.delay(files)
	}
	inUse := t.connections + t.spare
	connections := connect(l, inUse*(1+min(1, len(failures))), t.algorithm)
	standby := connections[len(connections)-inUse:]
	bulk := &pool{connections: connections[:t.connections], standby: standby[:t.connections]}
	spare := &pool{connections: connections[t.connections:inUse], standby: standby[t.connections:]}
	dir := must.Get(os.MkdirTemp("", "baseline"))
	defer os.RemoveAll(dir)

	start := time.Now().Add(2 * time.Second)
	hq := newReceiver(files, start, dir, failures)
	for _, c := range connections {
		go hq.read(c.hq)
	}
	jobs := t.jobs(files, bulk, spare)
	for _, f := range failures {
		if !f.isSender && !f.isHQ {
			continue
		}
		send(jobs, t.pace*conditions.Bits, start, f.at)
		time.Sleep(time.Until(start.Add(f.known())))
		for _, p := range []*pool{bulk, spare} {
			p.connections, p.standby = p.standby, p.connections
		}
		for _, j := range jobs {
			f.rewind(j)
		}
	}
	send(jobs, t.pace*conditions.Bits, start, limit)
	tooLate := time.After(time.Until(start.Add(limit)))
	for range files {
		select {
		case <-hq.saved:
		case <-tooLate:
			return
		}
	}
}

// report returns a row of results for each class of a run. A picture that never arrived takes +Inf.
func report(name string, seed uint64, snapshots []*snapshot, files []*file) (rows string) {
	for _, class := range []story.Class{story.Single, story.Storm, story.Wide, story.WholeFarm} {
		var pictures []float64
		for _, s := range snapshots {
			if s.class == class {
				pictures = append(pictures, s.picture())
			}
		}
		if pictures == nil {
			continue
		}
		slices.Sort(pictures)
		var samples, bytes float64
		for _, f := range files {
			if f.first.class == class {
				samples, bytes = samples+float64(f.samples), bytes+float64(len(f.data))
			}
		}
		rows += fmt.Sprintf("| %s | %s | %d | %d | %.1f | %.1f | %.2f |", name, class, seed, len(pictures), samples/1e6, bytes/1e6, 8*bytes/samples)
		for _, share := range []float64{0.5, 0.99, 1} {
			rows += fmt.Sprintf(" %.2f |", pictures[int(math.Ceil(share*float64(len(pictures))))-1])
		}
		rows += "\n"
	}
	return rows
}

// picture returns the seconds from an alert's deadline until its last file was on disk, for the slowest of the snapshot's.
func (s *snapshot) picture() (seconds float64) {
	for _, f := range s.files {
		synced := time.Duration(f.synced.Load())
		if synced == 0 {
			return math.Inf(1)
		}
		begins := slices.MinFunc(f.pieces, func(a, b piece) int { return cmp.Compare(a.span.From, b.span.From) }).span.From
		first, _ := slices.BinarySearch(s.alerts, time.Duration(begins-origin)-window+1)
		seconds = max(seconds, (synced - s.alerts[first] - window).Seconds())
	}
	return seconds
}
