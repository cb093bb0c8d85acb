package hq_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// turn gives an alert another standing and end at random, as late input can.
func turn(a *records.Alert, random *rand.Rand) {
	a.Rev++
	a.Standing = []records.Standing{records.Provisional, records.Confirmed, records.Withdrawn}[random.IntN(3)]
	a.Cleared = 0
	if a.Standing == records.Withdrawn || random.IntN(2) == 0 {
		a.Cleared = sample.Now()
	}
}

// belief is what a receiver makes of the types of an alert's messages alone.
func belief(messages []api.Delivery) (active, withdrawn bool) {
	seen := map[string]bool{}
	for _, m := range messages {
		if seen[m.ID] {
			continue
		}
		seen[m.ID] = true
		switch m.Event {
		case api.HookAlertRaised:
			active, withdrawn = true, false
		case api.HookAlertCleared:
			active = false
		case api.HookAlertWithdrawn:
			withdrawn = true
		}
	}
	return active, withdrawn
}

func TestAReceiversLastWordIsTheLists(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				random := rand.New(rand.NewPCG(seed, 0))
				hook, rule, f := r.listen(api.HookEvents()...), r.rule(oilRule), r.connected(1)
				scopes := []*assemble.Scope{r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())}
				f.raise(scopes...)
				for range 8 {
					for range 1 + random.IntN(4) {
						scope := scopes[random.IntN(len(scopes))]
						turn(scope.Alert, random)
						f.raise(scope)
						f.wait(time.Duration(1+random.IntN(1500)) * time.Millisecond)
					}
					f.wait(20 * time.Second)
					for _, scope := range scopes {
						a, heard := scope.Alert, hook.about(scope)
						if active, withdrawn := belief(heard); active != (a.Cleared == 0) || withdrawn != (a.Standing == records.Withdrawn) {
							r.Fatalf("the alert is %s and cleared at %d, and the receiver heard %v", a.Standing, a.Cleared, eventsOf(heard))
						}
					}
				}
			})
		})
	}
}
