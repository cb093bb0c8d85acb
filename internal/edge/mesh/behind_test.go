package mesh

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAnEdgeIsBehindOnlyIfMostAreAheadOfIt(t *testing.T) {
	for _, c := range []struct {
		peers []sample.Time
		want  sample.Time
	}{{nil, 0}, {[]sample.Time{4000}, 0}, {[]sample.Time{4000, 0}, 0}, {[]sample.Time{4000, 3000}, 3000}, {[]sample.Time{500, 500}, 0}, {[]sample.Time{-3000, -3000}, 0}} {
		statuses := map[string]presence.Status{"self": {}}
		for i, ahead := range c.peers {
			statuses[fmt.Sprint(i)] = presence.Status{Clock: ahead * sample.Millisecond}
		}
		if got := Behind(statuses); got != c.want*sample.Millisecond {
			t.Errorf("with peers %v ms ahead, it is %v s behind", c.peers, got.Seconds())
		}
	}
}
