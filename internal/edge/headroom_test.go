package edge

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestHeadroomGoesByTheLastMinute(t *testing.T) {
	var h headroom
	var used time.Duration
	for s := range sample.Time(200) {
		if used += time.Second / 2; s < 100 {
			used += time.Second
		}
		h.note(load{at: s * sample.Second, used: used})
	}
	if got := h.busy(); got != 0.5 {
		t.Errorf("it has used %v processors", got)
	}
}

func TestHeadroomSaysWhenAFarmWillHaveCaughtUp(t *testing.T) {
	const second = sample.Second
	for name, c := range map[string]struct {
		behind []sample.Time // In each second.
		want   sample.Time
	}{
		"not behind":           {[]sample.Time{9, 6, 0, 0, 0, 0, 0, 0, 0, 0, 0}, 0},
		"only just behind":     {[]sample.Time{0, 0, 0, 0, 0, 0, 0, 0, 0, 60, 58}, 0},
		"gaining":              {[]sample.Time{0, 60, 56, 52, 48}, 16 * second},
		"with a later backlog": {[]sample.Time{20, 18, 16, 14, 12, 90, 88, 86, 84}, 50 * second},
		"level":                {[]sample.Time{9, 9, 9, 9, 9, 9, 9, 9, 9}, sample.Forever},
		"losing":               {[]sample.Time{5, 6, 6, 7, 7, 8, 8, 9, 9}, sample.Forever},
	} {
		var h headroom
		for s, behind := range c.behind {
			h.note(load{at: sample.Time(s) * second, behind: behind * second})
		}
		if got := h.caughtUpAt(); got != c.want {
			t.Errorf("%s: it says %d, want %d", name, got, c.want)
		}
	}
}
