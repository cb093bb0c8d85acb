//go:build known

package simulation

import (
	"fmt"
	"testing"
)

// This is expected to fail: see known/README.md.

func TestKnownTheLimitByHandHoldsWithTheLinkDown(t *testing.T) {
	for _, groups := range [][]int{{0}, {1}, {0, 1}} {
		s := small(rawLimit)
		s.add(away(linkDown, 0, 2_000, 30_000))
		t.Run(fmt.Sprint(groups), func(t *testing.T) { wantLimitKept(t, s, groups...) })
	}
}
