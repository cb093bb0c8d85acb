// Seeds plays the simulation so that every run of a seed is the same, byte for byte.
//
//	go run ./internal/testbed/seeds 17                   prints one seed's trace
//	go run ./internal/testbed/seeds -j 8 1-1000,2040     lists the seeds that fail
//	go run ./internal/testbed/seeds -run TestName        prints a story's trace
//	go run ./internal/testbed/seeds -stories .           lists the stories that fail
//	go run ./internal/testbed/seeds -record FILE 1-300   writes those seeds' final answers
//	go run ./internal/testbed/seeds -compare FILE        prints the answers that have changed since
//
// It builds the simulation's tests on a changed copy of the installed Go's runtime,
// and runs one process for each seed. docs/seeds.md has the flags and the limits.
//
// # How it works
//
// The command copies a few files of the installed Go, edits them, and builds the tests with -overlay. The installed Go
// and the product's builds are unchanged. One seeded stream then decides select, timers that are due together, the next
// goroutine, the order of maps and all random bytes. A map hashes a pointer's serial number in place of its address.
// There is one processor, and only that stream preempts a goroutine. Garbage is collected only while every goroutine
// waits, and that changes nothing in the run: no finalizer runs, and pools and weak pointers keep what they have.
//
//	go test -tags replay ./internal/testbed/seeds -seeds 1-200   # plays each seed twice, and compares the traces
//
// A trace's schedule line is a digest of every switch between goroutines.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	jobs    = flag.Int("j", runtime.GOMAXPROCS(0), "how many seeds to play at a time")
	order   = flag.Uint64("order", 0, "another number plays the same faults with another order of goroutines; from 1000 on, they are interrupted too")
	memory  = flag.String("memory", "off", "a run that needs more than this, such as 4GiB, collects its garbage at once, and then does not repeat exactly")
	story   = flag.String("run", "", "play the test of this name, in place of a seed")
	stories = flag.String("stories", "", "play each test whose name matches this, and print the end of those that fail")
	kinds   = flag.String("draw", "", "the kinds of story that seeds from 1,000,000 on may draw, such as batch,clocks,edits")
	traces  = flag.String("traces", "", "keep the traces of a sweep's failing seeds in this folder")
	record  = flag.String("record", "", "write the seeds' final answers to this file")
	compare = flag.String("compare", "", "print how the final answers differ from those in this file; with no list of seeds, play all of its own")
	orders  = flag.Uint64("orders", 1, "with -record or -compare, play each seed in so many orders, and keep what they agree on")
	warm    = flag.Bool("build", false, "only compile, so that later runs start sooner")
	limit   = flag.Duration("limit", 10*time.Minute, "fail a run that takes longer than this in real time")
)

// span is the seeds from first to last.
type span struct{ first, last uint64 }

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "seeds:", err)
		os.Exit(1)
	}
}

func run() error {
	givenSeeds := flag.NArg() == 1 && *story == ""
	givenStory := flag.NArg() == 0 && *story != ""
	givenRecord := flag.NArg() == 0 && *story == "" && *compare != ""
	if !givenSeeds && !givenStory && !givenRecord && !*warm && *stories == "" {
		return errors.New("after the flags, give one list of seeds, such as 17,40-50, or name a test with -run")
	}
	if *jobs < 1 || *orders < 1 {
		return errors.New("-j and -orders must be at least 1")
	}
	spans, err := parseSeeds(flag.Arg(0))
	if givenSeeds && err != nil {
		return err
	}
	var before answers
	if *compare != "" {
		if before, err = readAnswers(*compare); err != nil {
			return err
		}
		if givenRecord {
			spans = before.spans()
		}
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp("", "windsnap-seeds")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	p, err := build(ctx, simulation, dir, *limit)
	if err != nil {
		return err
	}

	switch {
	case *warm:
		return nil
	case *stories != "":
		return playStories(ctx, p, *stories)
	case givenStory:
		return show(ctx, p, storyArgs(*story)...)
	case wantsAnswers():
		return sweepAnswers(ctx, p, spans, before)
	case len(spans) == 1 && spans[0].first == spans[0].last:
		return show(ctx, p, seedArgs(spans[0].first)...)
	}
	return sweep(ctx, p, spans, *order, func(uint64, outcome) {})
}

func parseSeeds(list string) ([]span, error) {
	var spans []span
	for part := range strings.SplitSeq(list, ",") {
		from, to, _ := strings.Cut(part, "-")
		first, err1 := strconv.ParseUint(from, 10, 63)
		last, err2 := strconv.ParseUint(cmp.Or(to, from), 10, 63)
		if err1 != nil || err2 != nil || last < first {
			return nil, fmt.Errorf("%q is not a seed or a rising range of them", part)
		}
		spans = append(spans, span{first, last})
	}
	return spans, nil
}

// show prints the trace of one run.
func show(ctx context.Context, p *player, args ...string) error {
	played, err := p.play(ctx, *order, args...)
	if err != nil {
		return err
	}
	if _, err := os.Stdout.Write(played.trace); err != nil {
		return err
	}
	if played.failed {
		return errors.New("the run failed")
	}
	return nil
}

// tally counts how a sweep's runs have ended.
type tally struct {
	mu          sync.Mutex
	passed      int
	late, wrong []uint64
}

func (t *tally) add(seed uint64, played outcome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case played.lateOnly:
		t.late = append(t.late, seed)
	case played.failed:
		t.wrong = append(t.wrong, seed)
	default:
		t.passed++
	}
}

func (t *tally) failed() int { return len(t.late) + len(t.wrong) }

func (t *tally) String() string {
	slices.Sort(t.late)
	slices.Sort(t.wrong)
	return fmt.Sprintf("%d passed, %d failed\n%d late only: %v\n%d wrong or lost: %v", t.passed, t.failed(), len(t.late), t.late, len(t.wrong), t.wrong)
}

var errSeedsFailed = errors.New("to see why a seed failed, play it alone")

// sweep prints each seed that fails. It gives every run to ended, several at a time.
func sweep(ctx context.Context, p *player, spans []span, order uint64, ended func(seed uint64, played outcome)) error {
	var ends tally
	all, running := errgroup.WithContext(ctx)
	all.SetLimit(*jobs)
	try := func(seed uint64) error {
		played, err := p.play(running, order, seedArgs(seed)...)
		if err != nil {
			return err
		}
		ends.add(seed, played)
		ended(seed, played)
		if !played.failed {
			return nil
		}
		fmt.Println(seed)
		return keep(seed, played.trace)
	}
	for _, s := range spans {
		for seed := s.first; seed <= s.last && running.Err() == nil; seed++ {
			all.Go(func() error { return try(seed) })
		}
	}
	err := cmp.Or(all.Wait(), ctx.Err())
	fmt.Fprintln(os.Stderr, &ends)
	if err == nil && ends.failed() > 0 {
		return errSeedsFailed
	}
	return err
}

func keep(name any, trace []byte) error {
	if *traces == "" {
		return nil
	}
	if err := os.MkdirAll(*traces, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*traces, fmt.Sprint(name, ".trace")), trace, 0o600)
}
