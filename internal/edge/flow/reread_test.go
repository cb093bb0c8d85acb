package flow

import (
	"fmt"
	"slices"
	"testing"
)

func TestReviewsShareAFetchUntilMoreComesLate(t *testing.T) {
	story(t, hot, func(f *farm) {
		rules := []string{hot}
		for window := range 20 {
			rules = append(rules, fmt.Sprintf("read nacelle temp | rolling mean %ds | alert if below 0", window+1))
		}
		f.setRules(rules...)
		f.cutOff(1, 50, 60)
		f.heatUp(1, 57, 58)
		f.runUntil(150)
		before := f.fetches.Load()
		f.cutOff(1, 55, 60)
		f.list(1, 50, 55)
		f.runUntil(151)
		if n := f.fetches.Load() - before; n > 10 {
			t.Errorf("%d reviews took %d fetches", len(rules), n)
		}
		f.replay(1, 55, 60)
		f.runUntil(160)
		if got, want := f.episodes(), f.calmEpisodes(); len(got) != 1 || !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
