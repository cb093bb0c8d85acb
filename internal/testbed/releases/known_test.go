//go:build known && releases && linux

package releases

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

// K8. The same steps from 0.2.0 pass.
func TestKnownAWindowReachesBackAcrossAFarmsUpgrade(t *testing.T) {
	eachRelease(t, 1, func(f *fleet, release string) {
		hq := f.hq[0]
		hq.run(today)
		f.ready(hq)
		var hot atomic.Bool
		f.send(func() string {
			if hot.Load() {
				return "oil_temp=120,alarm_code=0"
			}
			return sound
		})
		time.Sleep(35 * time.Second) // A window begins 30 s before its alert.
		for _, m := range f.edges {
			m.stop()
		}
		for _, m := range f.edges {
			m.run(today)
		}
		f.ready(f.edges...)
		hot.Store(true)
		alert := f.alerts(hq, 1, func(a api.Alert) bool { return complete(a) || a.State == api.Partial })[0]
		if !complete(alert) {
			f.Errorf("after an upgrade from %s, the record lacks %+v", release, must.Get(hq.Picture(f.Context(), alert.ID, 0)).Missing)
		}
	})
}
