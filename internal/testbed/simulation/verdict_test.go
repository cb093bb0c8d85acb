package simulation

import (
	"fmt"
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

// conclude reports the first three failures of each sort, and counts the rest.
func (v *verdict) conclude() {
	const shown = 3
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
