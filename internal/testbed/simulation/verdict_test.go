package simulation

import (
	_ "embed"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
)

// expectedFailures lists the tests that the engine doesn't pass yet. It may only shrink.
//
//go:embed testdata/expected_failures.txt
var expectedFailures string

var strict = flag.Bool("strict", false, "fail the tests in testdata/expected_failures.txt too")

// verdict collects a run's failures, and at its end holds them against the list.
type verdict struct {
	*testing.T

	mu       sync.Mutex
	failures []string
}

func (v *verdict) Error(args ...any)                 { v.violated([]string{"story: " + fmt.Sprint(args...)}) }
func (v *verdict) Errorf(format string, args ...any) { v.Error(fmt.Sprintf(format, args...)) }
func (v *verdict) Fail()                             { v.Error("see the figure above") }

func (v *verdict) violated(violations []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failures = append(v.failures, violations...)
}

// sortOf returns the words that begin a failure, such as "promise 8, missed".
func sortOf(failure string) string {
	words, _, _ := strings.Cut(failure, ":")
	return words
}

// expectedSort returns the sort of failure that a test is listed with, if it is listed.
func expectedSort(test string) (sort string, isListed bool) {
	for entry := range strings.Lines(expectedFailures) {
		if name, sort, _ := strings.Cut(entry, " "); name == test && !*strict {
			return strings.TrimSpace(sort), true
		}
	}
	return "", false
}

// sometimes, in place of a sort, marks a failure that depends on the order in which goroutines run.
const sometimes = "sometimes"

// failsAsExpected reports whether some failures are what the list has for this test.
func (v *verdict) failsAsExpected(failures []string) bool {
	want, isListed := expectedSort(v.Name())
	return isListed && slices.ContainsFunc(failures, func(f string) bool { return sortOf(f) == want || want == sometimes })
}

func (v *verdict) conclude() {
	want, isListed := expectedSort(v.Name())
	switch {
	case !isListed:
		v.report(v.T.Error)
	case v.failsAsExpected(v.failures):
		v.report(v.Log)
	case want == sometimes:
		v.Log("this has passed. If it always does, take it off testdata/expected_failures.txt")
	case len(v.failures) == 0:
		v.T.Error("this passes now, so take it off testdata/expected_failures.txt")
	default:
		v.T.Errorf("this is expected to fail with %q, and fails otherwise", want)
		v.report(v.T.Error)
	}
}

// report gives the first three failures of each sort, and counts the rest.
func (v *verdict) report(say func(...any)) {
	const shown = 3
	counts := map[string]int{}
	var sorts []string
	for _, f := range v.failures {
		sort := sortOf(f)
		counts[sort]++
		if counts[sort] <= shown {
			say(f)
		}
		if counts[sort] == shown+1 {
			sorts = append(sorts, sort)
		}
	}
	for _, sort := range sorts {
		say(fmt.Sprintf("%s: and %d more", sort, counts[sort]-shown))
	}
}
