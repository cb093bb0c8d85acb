package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// answers has each seed's final answers: a line for each alert, and one for how the run ended.
// A line is parts with " | " between. The first part says what it is about.
type answers map[uint64][]string

const between = " | "

// parts names those of an alert's line, as the simulation prints it.
var parts = []string{"time or presence", "alert", "raw samples", "derived samples", "gaps"}

func wantsAnswers() bool { return *record != "" || *compare != "" }

// sweepAnswers plays seeds, and then records their answers, or compares them with those from before, or both.
func sweepAnswers(ctx context.Context, p *player, spans []span, before answers) error {
	var mu sync.Mutex
	now := answers{}
	swept := sweep(ctx, p, spans, func(seed uint64, played outcome) {
		mu.Lock()
		defer mu.Unlock()
		now[seed] = answersOf(played)
	})
	if swept != nil && !errors.Is(swept, errSeedsFailed) {
		return swept
	}
	if *record != "" {
		if err := os.WriteFile(*record, now.text(), 0o600); err != nil {
			return err
		}
	}
	if before != nil && now.report(os.Stdout, before) > 0 {
		return errors.New("some answers have changed")
	}
	return swept
}

func answersOf(played outcome) (lines []string) {
	for line := range strings.Lines(string(played.trace)) {
		if answer, ok := strings.CutPrefix(line, "answer: "); ok {
			lines = append(lines, strings.TrimSpace(answer))
		}
	}
	if played.failed && !played.lateOnly {
		return append(lines, "judged wrong")
	}
	return append(lines, "judged right")
}

func (a answers) seeds() []uint64 { return slices.Sorted(maps.Keys(a)) }

func (a answers) spans() (spans []span) {
	for _, seed := range a.seeds() {
		spans = append(spans, span{seed, seed})
	}
	return spans
}

func (a answers) text() (text []byte) {
	for _, seed := range a.seeds() {
		for _, line := range a[seed] {
			text = fmt.Appendln(text, seed, line)
		}
	}
	return text
}

func readAnswers(file string) (answers, error) {
	text, err := os.ReadFile(file) //nolint:gosec // The user names it.
	if err != nil {
		return nil, err
	}
	all := answers{}
	for line := range strings.Lines(string(text)) {
		number, answer, _ := strings.Cut(strings.TrimSpace(line), " ")
		seed, err := strconv.ParseUint(number, 10, 63)
		if err != nil {
			return nil, fmt.Errorf("%s is no record of answers: the line %q begins with no seed", file, line)
		}
		all[seed] = append(all[seed], answer)
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no answers", file)
	}
	return all, nil
}

// report prints the lines that have gone and come, and then the seeds in which each part has changed. It returns how many seeds differ.
func (a answers) report(w io.Writer, before answers) (differing int) {
	changed := make([][]uint64, len(parts))
	for _, seed := range a.seeds() {
		gone, come := without(before[seed], a[seed]), without(a[seed], before[seed])
		if len(gone)+len(come) == 0 {
			continue
		}
		differing++
		for _, line := range gone {
			fmt.Fprintln(w, "-", seed, line)
		}
		for _, line := range come {
			fmt.Fprintln(w, "+", seed, line)
		}
		for part := range parts {
			if !slices.Equal(column(gone, part), column(come, part)) {
				changed[part] = append(changed[part], seed)
				break // What follows from it has changed too.
			}
		}
	}
	fmt.Fprintf(w, "%d of %d seeds have other answers\n", differing, len(a))
	for part, seeds := range changed {
		if len(seeds) > 0 {
			fmt.Fprintf(w, "%d first differ in %s: %v\n", len(seeds), parts[part], seeds)
		}
	}
	return differing
}

// without takes one line away for each equal one of the others.
func without(lines, others []string) []string {
	left := slices.Clone(lines)
	for _, other := range others {
		if i := slices.Index(left, other); i >= 0 {
			left = slices.Delete(left, i, i+1)
		}
	}
	return left
}

func column(lines []string, part int) (cells []string) {
	for _, line := range lines {
		if all := strings.Split(line, between); part < len(all) {
			cells = append(cells, all[part])
		}
	}
	return cells
}
