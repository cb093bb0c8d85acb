package turns

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
)

func TestPatientWorkWaitsButIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, release := New(1), make(chan struct{})
		var order strings.Builder
		queue := func(ctx context.Context, work func()) {
			go turns.Do(ctx, work)
			synctest.Wait()
		}
		queue(t.Context(), func() { <-release })
		for _, name := range "ABC" {
			queue(Patiently(t.Context()), func() { order.WriteRune(name) })
		}
		for _, name := range "abcdefghij" {
			queue(t.Context(), func() { order.WriteRune(name) })
		}
		if order.Len() > 0 {
			t.Fatalf("%s ran while the only turn was taken", &order)
		}
		close(release)
		synctest.Wait()
		turns.Do(t.Context(), func() { order.WriteRune('.') })
		if want := "abcdefgAhijBC."; order.String() != want {
			t.Errorf("the order was %s, want %s", &order, want)
		}
	})
}
