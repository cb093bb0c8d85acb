package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAFarmIsBehindUntilItSaysThatItOwesNoAlert(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		want := func(when string, behind bool) {
			r.Helper()
			time.Sleep(promptly)
			fleet, err := r.any().Fleet(r.Context())
			r.check(err)
			if farm := fleet.Farms[0]; !farm.LinkUp || farm.Behind != behind {
				r.Errorf("%s: the link is up: %t, and the farm behind: %t", when, farm.LinkUp, farm.Behind)
			}
		}
		f := r.connected(1)
		f.wait(time.Second)
		want("at first", false)
		r.check(f.pipe.Close())
		time.Sleep(time.Minute)
		f.connect(r.any(), records.Hello{})
		want("after an outage", true)
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Owes: true}})
		want("while it owes some", true)
		f.wait(time.Second)
		want("when all have come", false)
		for range 15 {
			f.send(records.Up{})
			time.Sleep(time.Second)
		}
		want("while other messages keep its status back", true)
	})
}
