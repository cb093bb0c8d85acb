//go:build replay

// These tests compile Go's standard library again, so they run only with -tags replay.

package main

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var seeds = flag.String("seeds", "1-16,200001-200008,200124,210001-210008", "the seeds to play twice")

func built(t *testing.T, pkg string) *player {
	t.Helper()
	p, err := build(t.Context(), pkg, t.TempDir(), 10*time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func played(t *testing.T, p *player, order uint64, args ...string) outcome {
	t.Helper()
	run, err := p.play(t.Context(), order, args...)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// playedTwice fails the test at the first line where two runs part.
func playedTwice(t *testing.T, p *player, args ...string) outcome {
	t.Helper()
	one, other := played(t, p, 0, args...), played(t, p, 0, args...)
	if bytes.Equal(one.trace, other.trace) {
		return one
	}
	a, b := append(lines(one), "(the end)"), append(lines(other), "(the end)")
	at := 0
	for a[at] == b[at] {
		at++
	}
	t.Fatalf("the traces part at line %d:\n%s\n%s", at+1, a[at], b[at])
	return outcome{}
}

func lines(run outcome) []string { return strings.Split(string(run.trace), "\n") }

// Whether a seed keeps the promises is for the simulation's own tests to say.
func TestASeedGivesTheSameTraceTwice(t *testing.T) {
	spans, err := parseSeeds(*seeds)
	if err != nil {
		t.Fatal(err)
	}
	p := built(t, simulation)
	for _, s := range spans {
		for seed := s.first; seed <= s.last; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				trace := playedTwice(t, p, seedArgs(seed)...).trace
				for _, part := range []string{"at=hq-1", "at=f1-edge-1", "schedule: "} {
					if !bytes.Contains(trace, []byte(part)) {
						t.Errorf("the trace lacks %q:\n%s", part, trace)
					}
				}
			})
		}
	}
}

func TestTheRuntime(t *testing.T) {
	p := built(t, "./testdata/chancy")

	t.Run("leaves each choice to the order's number alone", func(t *testing.T) {
		usual := playedTwice(t, p, "-test.run=Chance")
		if usual.failed {
			t.Fatalf("it failed:\n%s", usual.trace)
		}
		other := lines(played(t, p, 1, "-test.run=Chance"))
		for _, line := range lines(usual) {
			isChoice := line != "" && 'a' <= line[0] && line[0] <= 'z'
			if isChoice && slices.Contains(other, line) {
				t.Errorf("another order gave the same %s", line)
			}
		}
	})

	t.Run("repeats a failure", func(t *testing.T) {
		run := playedTwice(t, p, "-test.run=Failure")
		if !run.failed || !bytes.Contains(run.trace, []byte("a violation")) {
			t.Errorf("failed is %v, with:\n%s", run.failed, run.trace)
		}
	})

	t.Run("interrupts goroutines from order 1000 on, and repeats that", func(t *testing.T) {
		if run := played(t, p, 999, "-test.run=Gap"); run.failed {
			t.Errorf("order 999 interrupted:\n%s", run.trace)
		}
		one, other := played(t, p, 1000, "-test.run=Gap"), played(t, p, 1000, "-test.run=Gap")
		if !bytes.Contains(one.trace, []byte("a count was lost")) || !bytes.Equal(one.trace, other.trace) {
			t.Errorf("order 1000 gave:\n%s\nand then:\n%s", one.trace, other.trace)
		}
	})

	t.Run("refuses a name that selects no test", func(t *testing.T) {
		if _, err := p.play(t.Context(), 0, "-test.run=Missing"); err == nil {
			t.Error("it passed")
		}
	})

	t.Run("stops a run that never waits", func(t *testing.T) {
		hasty := *p
		hasty.limit = time.Second
		run := played(t, &hasty, 0, "-test.run=Spin")
		if !run.failed || !bytes.Contains(run.trace, []byte("stopped at the limit")) {
			t.Errorf("failed is %v, with:\n%s", run.failed, run.trace)
		}
	})
}
