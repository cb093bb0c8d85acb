package hq_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// answering gives every request one answer, until it is mended.
type answering struct {
	http.RoundTripper
	status   int
	header   http.Header
	isMended atomic.Bool
	tries    atomic.Int32
}

func (a *answering) RoundTrip(req *http.Request) (*http.Response, error) {
	if a.tries.Add(1); a.isMended.Load() {
		return a.RoundTripper.RoundTrip(req)
	}
	return &http.Response{StatusCode: a.status, Header: a.header, Body: io.NopCloser(strings.NewReader("channel_is_archived"))}, nil
}

func TestAFailingWebhookShowsAtEveryMachineUntilItIsMended(t *testing.T) {
	for status, reason := range map[int]string{http.StatusGone: "channel_is_archived", http.StatusBadRequest: "holds back 1 message"} {
		t.Run(reason, func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
				receiver := &answering{RoundTripper: r.hooks, status: status}
				r.hooks = receiver
				scope := r.alert(rule, 1, 1, sample.Now())
				f.raise(scope)
				f.wait(20 * time.Second)
				check := func(want bool) {
					leader, other := r.roles()
					for _, m := range []*machine{leader, other} {
						fleet := must.Get(m.Fleet(r.Context()))
						isProblem, hasReason := strings.Contains(fmt.Sprint(fleet.HQ), "not been delivered"), strings.Contains(fmt.Sprint(fleet.Undelivered), reason)
						if isProblem != want || hasReason != want {
							r.Fatalf("status %d, want it shown %v: %+v, %+v", status, want, fleet.HQ, fleet.Undelivered)
						}
					}
				}
				check(true)
				receiver.isMended.Store(true)
				f.wait(40 * time.Second)
				if check(false); len(hook.about(scope)) != 1 {
					r.Errorf("it heard %v", hook.about(scope))
				}
			})
		})
	}
}

func TestAReceiverGetsThePauseThatItAsksFor(t *testing.T) {
	for _, asDate := range []bool{false, true} {
		t.Run(fmt.Sprint(asDate), func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
				receiver := &answering{RoundTripper: r.hooks, status: http.StatusTooManyRequests, header: http.Header{"Retry-After": {"40"}}}
				if r.hooks = receiver; asDate {
					receiver.header.Set("Retry-After", time.Now().Add(41*time.Second).UTC().Format(http.TimeFormat))
				}
				scope := r.alert(rule, 1, 1, sample.Now())
				f.raise(scope)
				f.wait(39 * time.Second)
				receiver.isMended.Store(true)
				f.wait(5 * time.Second)
				if receiver.tries.Load() != 2 || len(hook.about(scope)) != 1 {
					r.Errorf("after %d tries it heard %v", receiver.tries.Load(), hook.about(scope))
				}
			})
		})
	}
}

func TestWhoeverHearsOfAnAlertHearsOfItsWithdrawal(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
		wrong := r.alert(rule, 1, 1, sample.Now())
		wrong.Alert.Standing = records.Provisional
		f.raise(wrong)
		f.wait(5 * time.Second)
		wrong.Alert.Rev, wrong.Alert.Standing, wrong.Alert.Cleared = 1, records.Withdrawn, sample.Now()
		f.raise(wrong)
		f.wait(5 * time.Second)
		if got := eventsOf(hook.about(wrong)); !slices.Equal(got, []string{api.HookAlertRaised, api.HookAlertWithdrawn}) {
			r.Errorf("it heard %v", got)
		}
	})
}

func TestAnAcceptedTestEndsAReceiversPause(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		hook, rule, f := r.listen(api.HookAlertRaised), r.rule(oilRule), r.connected(1)
		receiver := &answering{RoundTripper: r.hooks, status: http.StatusGone}
		r.hooks = receiver
		scope := r.alert(rule, 1, 1, sample.Now())
		f.raise(scope)
		f.wait(140 * time.Second)
		receiver.isMended.Store(true)
		_, other := r.roles()
		r.check(other.TestWebhook(r.Context(), other.Policy().Webhooks[0]))
		if f.wait(3 * time.Second); len(hook.about(scope)) != 1 {
			r.Errorf("it heard %v", hook.about(scope))
		}
	})
}
