package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

// Somebody asks amid a seed's faults, late samples and edits, and repeats each request until it is answered.
func TestByHandAmidDrawnFaults(t *testing.T) {
	const requests = 4
	allowed, err := parseKinds("")
	if err != nil {
		t.Fatal(err)
	}
	count := uint64(2)
	if *long {
		count = 40
	}
	for seed := range count {
		t.Run(fmt.Sprint(firstOfKinds+seed), func(t *testing.T) {
			var asking sync.WaitGroup
			play(t, draw(firstOfKinds+seed, allowed), func(r *run) {
				rng := rand.New(rand.NewPCG(seed, 2))
				for i := range requests {
					req := api.SnapshotRequest{Key: fmt.Sprint(i), Farm: 1, Sensors: "everything", At: api.Time(r.origin + sample.Time(30+rng.IntN(60))*second)}
					r.at(sample.Time(req.At)-r.origin+sample.Time(rng.IntN(60))*second, func() { asking.Go(func() { r.askUntilAnswered(i%2, req) }) })
				}
			}, func(r *run) {
				asking.Wait()
				r.auditByHand(requests)
			})
		})
	}
}

func (r *run) askUntilAnswered(where int, req api.SnapshotRequest) {
	for {
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		_, err := r.groups[where].api.TakeSnapshot(ctx, req)
		cancel()
		if err == nil || r.now() > 20*minute || !chans.Sleep(r.ctx, time.Second) {
			return
		}
	}
}

// auditByHand waits for the snapshots by hand to have all that was kept and true reasons for the rest, or for their deadline.
func (r *run) auditByHand(count int) {
	var violations []string
	for end := r.now() + deadline + minute; r.now() < end; time.Sleep(20 * time.Second) {
		found, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{ByHand: true})
		r.check(err)
		if len(found) != count || slices.ContainsFunc(found, func(a api.Alert) bool { return a.Revision == 0 || a.WaitsForFarm }) {
			violations = []string{fmt.Sprintf("promise 3, late: want %d saved snapshots by hand, and there are %+v", count, found)}
			continue
		}
		a := r.newAudit()
		for _, asked := range found {
			rec := a.checkByHand(asked)
			r.sent.mu.Lock()
			a.checkReasons(rec)
			r.sent.mu.Unlock()
		}
		violations = a.violations
		if len(violations) == 0 {
			return
		}
	}
	r.violated(violations)
}
