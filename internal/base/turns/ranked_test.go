package turns_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/base/turns"
)

func TestTheLowestRankGoesNextAndOneThatGaveUpTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ranked := turns.NewRanked(1)
		ranked.Take(t.Context(), 0)
		stopped, stop := context.WithCancel(t.Context())
		var order []string
		wait := func(ctx context.Context, name string, rank int64) {
			go func() {
				if ranked.Take(ctx, rank) {
					order = append(order, name)
					ranked.Leave()
				}
			}()
			synctest.Wait()
		}
		wait(t.Context(), "long", 9)
		wait(stopped, "stopped", 1)
		wait(t.Context(), "short", 2)
		wait(t.Context(), "as short", 2)
		stop()
		synctest.Wait()
		ranked.Leave()
		synctest.Wait()
		wait(t.Context(), "alone", 5)
		if want := []string{"short", "as short", "long", "alone"}; !slices.Equal(order, want) {
			t.Errorf("the turns went to %q, want %q", order, want)
		}
	})
}
