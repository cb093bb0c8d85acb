package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
)

func TestADetectorThatOutrunsTheCopyWaitsForNoBeat(t *testing.T) {
	story(t, func(f *farm) {
		a, took := f.machines["a"], make(chan time.Duration)
		a.Arrived = func(*log.Entry) {
			go func() {
				began := time.Now()
				if _, err := a.Keeper.Secure(f.t.Context(), "a", edgetest.Live("a").Boot, []int{1}, true); err != nil {
					f.t.Error(err)
				}
				took <- time.Since(began)
			}()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(mesh.Beat / 10)
		f.send("a", 1)
		if took := <-took; took > mesh.Beat/4 {
			f.t.Errorf("two disks had it after %v", took)
		}
	})
}
