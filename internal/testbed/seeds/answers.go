package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// answers has each seed's final answers: one for each alert, and one for how the run was judged.
type answers map[uint64][]answer

// answer is the parts of a line. The first says what it is about.
type answer []string

const between = " | "

func (a answer) String() string { return strings.Join(a, between) }

func wantsAnswers() bool { return *record != "" || *compare != "" }

// sweepAnswers plays seeds in each order, and then records their answers, or compares them with those from before, or both.
func sweepAnswers(ctx context.Context, p *player, spans []span, before answers) error {
	var mu sync.Mutex
	var failed error
	now := answers{}
	for i := range *orders {
		err := sweep(ctx, p, spans, *order+i, func(seed uint64, played outcome) {
			mu.Lock()
			defer mu.Unlock()
			now.add(seed, answersOf(played))
		})
		if errors.Is(err, errSeedsFailed) {
			failed = err
		} else if err != nil {
			return err
		}
	}
	if *record != "" {
		if err := os.WriteFile(*record, now.text(), 0o600); err != nil {
			return err
		}
	}
	if before != nil && now.report(os.Stdout, before) > 0 {
		return errors.New("some answers have changed")
	}
	return failed
}

func answersOf(played outcome) (all []answer) {
	for line := range strings.Lines(string(played.trace)) {
		if text, ok := strings.CutPrefix(line, "answer: "); ok {
			all = append(all, strings.Split(strings.TrimSpace(text), between))
		}
	}
	if played.failed && !played.lateOnly {
		return append(all, answer{"judged wrong"})
	}
	return append(all, answer{"judged right"})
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
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	all := answers{}
	for line := range strings.Lines(string(text)) {
		number, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		seed, err := strconv.ParseUint(number, 10, 63)
		if err != nil {
			return nil, fmt.Errorf("%s is no record of answers: the line %q begins with no seed", file, line)
		}
		all[seed] = append(all[seed], strings.Split(rest, between))
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has no answers", file)
	}
	return all, nil
}
