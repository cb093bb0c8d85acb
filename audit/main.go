// Audit checks windsnap's promises from outside, on real processes. README.md describes it.
//
//	go run ./audit -seed 7
//	go run ./audit -check FOLDER/record.json.gz
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/audit/check"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

type options struct {
	seed         uint64
	story        string
	events       bool
	variant      story.Options
	ballast      int
	quiet        time.Duration
	program, dir string
	recheck      string
	all          bool
	failOn       string
}

func main() {
	var o options
	flag.Uint64Var(&o.seed, "seed", 1, "picks the story, its values and its faults")
	flag.StringVar(&o.story, "story", "", "one of "+strings.Join(story.Names(), ", ")+"; by default, seeds take all but the last three in turn")
	flag.BoolVar(&o.variant.SteadyGateways, "steady-gateways", false, "no gateway is cut off, falls silent, sends out of order or has a skewed clock")
	flag.BoolVar(&o.variant.Twins, "twins", false, "gateways on line protocol, JSON and Sparkplug at QoS 1 send everything to two edges")
	flag.BoolVar(&o.variant.Features, "features", false, "also check slow faults, recordings, receivers, a case and headroom, which takes two minutes more")
	flag.BoolVar(&o.events, "events", false, "also check the event log, which takes up to twelve minutes more")
	flag.IntVar(&o.ballast, "load", 200, "sensors at 100 Hz on each of the storm's 12 turbines, up to 1024")
	flag.DurationVar(&o.quiet, "quiet", 20*time.Second, "how long the feeds must be still before the answers count as final")
	flag.StringVar(&o.program, "windsnap", "", "the `program` to audit; by default, it is built from this checkout")
	flag.StringVar(&o.dir, "dir", "", "a new `folder` for the record, findings and machines' logs; by default, a temporary one")
	flag.StringVar(&o.recheck, "check", "", "judge this saved `record`, and run nothing")
	flag.BoolVar(&o.all, "all", false, "print every finding, and not just the first of each sort")
	flag.StringVar(&o.failOn, "fail-on", "", "only a finding of this `sort` makes the status 1, or with \"answers\" any but lateness; the others are still printed")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	kept, err := audit(ctx, o)
	stop()
	switch {
	case err != nil:
		fmt.Fprintln(os.Stderr, "The audit could not finish:", err)
		os.Exit(2)
	case !kept:
		os.Exit(1)
	}
}

// audit judges a new or a saved record, and reports whether every promise was kept.
func audit(ctx context.Context, o options) (bool, error) {
	path := o.recheck
	var rec *record.Record
	var err error
	if path == "" {
		rec, path, err = makeRecord(ctx, o)
	} else {
		rec, err = record.Load(path)
	}
	if err != nil {
		return false, err
	}
	result := check.Record(rec)
	failed := slices.ContainsFunc(result.Findings, func(f check.Finding) bool {
		return o.failOn == "" || f.Sort == o.failOn || o.failOn == "answers" && f.Promise != 7
	})
	return !failed, report(os.Stdout, rec, result, path, o.all)
}

func makeRecord(ctx context.Context, o options) (rec *record.Record, path string, err error) {
	if o.dir == "" {
		o.dir, err = os.MkdirTemp("", fmt.Sprintf("windsnap-audit-%d-", o.seed))
	} else {
		err = os.Mkdir(o.dir, 0o700)
	}
	if err != nil {
		return nil, "", err
	}
	fmt.Printf("Seed %d takes over two minutes. Its files are in %s\n", o.seed, o.dir)
	if o.program == "" {
		o.program = filepath.Join(o.dir, "windsnap")
		build := exec.CommandContext(ctx, "go", "build", "-o", o.program, "github.com/windsnap/windsnap/cmd/windsnap")
		build.Stderr = os.Stderr
		if err := build.Run(); err != nil {
			return nil, "", fmt.Errorf("build windsnap: %w", err)
		}
	}
	rec, err = play(ctx, o)
	if err != nil {
		return nil, "", err
	}
	path = filepath.Join(o.dir, "record.json.gz")
	return rec, path, rec.Save(path)
}
