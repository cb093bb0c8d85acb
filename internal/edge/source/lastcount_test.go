package source

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Ten edges each ask once a second, for a minute.
func TestASlowCountOfSensorsServesAllWhoAskMeanwhile(t *testing.T) {
	for takes, want := range map[time.Duration]int{time.Millisecond: 600, 3 * time.Second: 4} {
		synctest.Test(t, func(t *testing.T) {
			last, counts := lastCount{counting: make(chan struct{}, 1)}, 0
			count := func() (seen, due int) {
				time.Sleep(takes)
				counts++
				return counts, 0
			}
			var askers sync.WaitGroup
			for range 600 {
				askers.Go(func() {
					asked := time.Now()
					if seen, _ := last.get(count); seen == 0 || time.Since(asked) > takes {
						t.Errorf("count %d came after %v", seen, time.Since(asked))
					}
				})
				time.Sleep(100 * time.Millisecond)
			}
			if askers.Wait(); counts > want+1 || counts < want {
				t.Errorf("at %v each, it has counted %d times", takes, counts)
			}
		})
	}
}
