package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
)

// verdict collects a run's failures, and reports them at its end.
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

// isRight reports whether nothing has failed, apart from alerts that were shown late.
func (v *verdict) isRight() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.Failed() && !slices.ContainsFunc(v.failures, func(f string) bool { return sortOf(f) != "promise 7, late" })
}

// conclude reports the first three failures of each sort, and counts the rest.
func (v *verdict) conclude() {
	const shown = 3
	if len(v.failures) > 0 && v.isRight() {
		v.Log("verdict: late only") // The seeds command counts these.
	}
	counts := map[string]int{}
	var sorts []string
	for _, f := range v.failures {
		sort := sortOf(f)
		counts[sort]++
		if counts[sort] <= shown {
			v.T.Error(f)
		}
		if counts[sort] == shown+1 {
			sorts = append(sorts, sort)
		}
	}
	for _, sort := range sorts {
		v.T.Errorf("%s: and %d more", sort, counts[sort]-shown)
	}
}
