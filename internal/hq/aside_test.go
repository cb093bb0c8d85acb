package hq_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// censor refuses the messages that have some words, until it relents.
type censor struct {
	http.RoundTripper
	words   []string
	relents atomic.Bool
}

func (c *censor) RoundTrip(req *http.Request) (*http.Response, error) {
	body := must.Get(io.ReadAll(must.Get(req.GetBody())))
	if c.relents.Load() || slices.ContainsFunc(c.words, func(word string) bool { return !bytes.Contains(body, []byte(word)) }) {
		return c.RoundTripper.RoundTrip(req)
	}
	return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
}

func TestARefusedMessageHoldsUpOnlyItsOwnAlerts(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		want := []string{api.HookAlertRaised, api.HookAlertCleared}
		hook, rule, f := r.listen(want...), r.rule(oilRule), r.farm(1)
		leader, other := r.roles()
		f.connect(other, records.Hello{})
		refused, later := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now())
		filter := &censor{RoundTripper: r.hooks, words: []string{api.HookAlertRaised, refused.Alert.ID().String()}}
		r.hooks = filter
		heard := func(scope *assemble.Scope) (events []string) {
			for _, d := range hook.about(scope) {
				events = append(events, d.Event)
			}
			return events
		}
		for _, scope := range []*assemble.Scope{refused, later} {
			f.raise(scope)
			f.wait(10 * time.Minute)
			scope.Alert.Rev, scope.Alert.Cleared = 1, sample.Now()
			f.raise(scope)
			f.wait(5 * time.Second)
		}
		if len(heard(refused)) > 0 || !slices.Equal(heard(later), want) {
			r.Fatalf("it heard %v of the refused alert, and %v of the later", heard(refused), heard(later))
		}

		r.powerOff(leader)
		time.Sleep(time.Minute)
		filter.relents.Store(true)
		time.Sleep(20 * time.Minute)
		if !slices.Equal(heard(refused), want) {
			r.Errorf("in the end it heard %v of the refused alert", heard(refused))
		}
	})
}
