package keep_test

import (
	"errors"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/keep"
)

func TestAnEdgeLeavesOnlyOnceTwoOthersHaveItsEntries(t *testing.T) {
	story(t, func(f *farm) {
		earlier := f.send("c", 1)
		f.run(5)
		f.want(earlier, 1, "a", "b")
		if _, _, err := f.machines["c"].Keeper.HandOver(f.t.Context(), "a"); !errors.Is(err, keep.ErrHandingOver) {
			t.Fatalf("at first: %v", err)
		}
		f.run(10)
		later := f.send("c", 5)
		f.run(3)
		if _, since, err := f.machines["c"].Keeper.HandOver(f.t.Context(), "a"); err != nil || since < later.Span.To {
			t.Fatalf("it has handed over until %v: %v", since, err)
		}
		f.want(earlier, 1, "a", "b", "c")
		f.want(later, 1, "a", "b", "c")

		f.replace("c")
		f.run(1)
		if _, _, err := f.machines["b"].Keeper.HandOver(f.t.Context(), "a"); err == nil {
			f.want(earlier, 1, "a", "b", "c")
		}
	})
}
