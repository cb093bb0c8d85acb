//go:build known

package ingest_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// See gauge-5 in known/INDEX.txt.
func TestKnownALiveGatewayWaitsForNoOthersBacklogAtTheDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, delay := lateGate(t)
		var others sync.WaitGroup
		defer others.Wait()
		for range 5 {
			others.Go(func() {
				must(t, gate.Admit(t.Context(), nil))
				gate.NewPlace().Leave(backlog())
			})
			synctest.Wait()
		}
		began := time.Now()
		if must(t, gate.Admit(t.Context(), nil)); time.Since(began) > time.Duration(delay.Load()) {
			t.Errorf("the live gateway waited for %v, behind five with backlogs", time.Since(began))
		}
	})
}
