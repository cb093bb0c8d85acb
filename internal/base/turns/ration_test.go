package turns

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyPatientWorkRestsWhileItIsRationed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := New(1)
		tenSecondsOf := func(ctx context.Context) time.Duration {
			began := time.Now()
			for range 10 {
				turns.Do(ctx, func() { time.Sleep(time.Second) })
			}
			return time.Since(began)
		}
		turns.Ration(true)
		patient, urgent := tenSecondsOf(Patiently(t.Context())), tenSecondsOf(t.Context())
		turns.Ration(false)
		if after := tenSecondsOf(Patiently(t.Context())); patient < 40*time.Second || urgent != 10*time.Second || after != 10*time.Second {
			t.Errorf("patient work took %v, other work %v, and patient work afterwards %v", patient, urgent, after)
		}
	})
}

func TestAFreezeEarnsNoLongRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, ctx := New(1), Patiently(t.Context())
		turns.Ration(true)
		turns.Do(ctx, func() { time.Sleep(40 * time.Second) })
		woke := time.Now()
		turns.Do(ctx, func() {})
		if waited := time.Since(woke); waited > 5*time.Second {
			t.Errorf("the next work waited for %v", waited)
		}
	})
}
