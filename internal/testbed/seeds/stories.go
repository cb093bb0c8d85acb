package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// verdicts matches the lines of a trace that are no machine's log.
var verdicts = regexp.MustCompile(`(?m)^(?:\s*--- FAIL|\s+\w+\.go:\d+: |panic: |fatal error: |stopped at ).*$`)

// playStories plays each test that matches a pattern in a process of its own, so that -run repeats it exactly.
func playStories(ctx context.Context, p *player, pattern string) error {
	listed, err := exec.CommandContext(ctx, p.program(), "-test.list="+pattern).Output()
	if err != nil {
		return fmt.Errorf("list the stories: %w", err)
	}
	names := strings.Fields(string(listed))
	if len(names) == 0 {
		return fmt.Errorf("no story matches %q", pattern)
	}
	var failed atomic.Int64
	all, running := errgroup.WithContext(ctx)
	all.SetLimit(*jobs)
	for _, name := range names {
		all.Go(func() error {
			played, err := p.play(running, *order, storyArgs(name)...)
			if errors.Is(err, errNoVirtualTime) { // It has passed, and has only one order.
				return nil
			}
			if played.failed {
				failed.Add(1)
				fmt.Printf("%s fails in order %d:\n%s\n", name, *order, strings.Join(verdicts.FindAllString(string(played.trace), 20), "\n"))
				err = keep(name, played.trace)
			}
			return err
		})
	}
	if err := cmp.Or(all.Wait(), ctx.Err()); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%d stories, of which %d failed\n", len(names), failed.Load())
	if failed.Load() > 0 {
		return errors.New("to see why a story failed, play it with -run")
	}
	return nil
}
