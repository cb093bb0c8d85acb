package hq_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/notify"
)

var hookSeeds = flag.Int("hook-seeds", 4, "how many stories of webhooks to draw")

// Three webhooks are edited through the API while their receivers fail and leaders die: "orders" takes plain events,
// "duty" begins and ceases to page, and "pager" is PagerDuty's. A seed fixes the story, but not the order of goroutines.
func TestEveryEventIsToldOnceWhateverIsEditedOrFails(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*hookSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				s := newHookStory(r, seed)
				for range 120 {
					s.step()
					s.f.wait(time.Duration(2000+s.draw.IntN(3000)) * time.Millisecond)
				}
				s.set(func() { clear(s.faults) })
				s.f.wait(2*notify.LastRetry + 11*time.Minute) // A failure's pause and a round's, and then the ring of an alert that has ended unseen.
				s.checkOrders()
				s.checkDuty()
				s.checkPager()
				if t.Failed() {
					t.Log(strings.Join(s.diary, "\n"))
				}
			})
		})
	}
}

// fault is what a receiver does with a message.
type fault int

const (
	none fault = iota
	isDown
	refusesContent
	losesItsAnswer
)

type hookStory struct {
	*onCall
	draw   *rand.Rand
	diary  []string
	alerts []*storyAlert
	key    string // The pager's.

	lock   sync.Mutex
	faults map[string]fault    // By the webhook's name, which is its host's.
	taken  map[string][][]byte // The same.
}

type storyAlert struct {
	*assemble.Scope
	id      string
	inFlood bool
	verdict string
}

func newHookStory(r *rig, seed uint64) *hookStory {
	s := &hookStory{
		onCall: &onCall{rig: r, f: r.farm(1), oil: r.rule(oilRule)}, draw: rand.New(rand.NewPCG(seed, 0)),
		key: strings.Repeat("0", 32), faults: map[string]fault{}, taken: map[string][][]byte{},
	}
	r.hooks = s
	r.changeAccess([]string{"kept"})
	time.Sleep(3 * time.Second)
	r.must("kept", "POST /webhooks", `{"name":"orders","url":"https://orders/","events":["alert_raised","alert_cleared","alert_reviewed"]}`)
	r.must("kept", "POST /webhooks", `{"name":"duty","url":"https://duty/","events":["alert_raised"]}`)
	r.must("kept", "POST /webhooks", `{"name":"pager","url":"https://pager/","events":["alert_raised"],"format":"pagerduty","secret":"`+s.key+`"}`)
	s.reconnect()
	s.f.wait(5 * time.Second)
	return s
}

func (s *hookStory) set(change func()) {
	s.lock.Lock()
	defer s.lock.Unlock()
	change()
}

func (s *hookStory) RoundTrip(req *http.Request) (*http.Response, error) {
	s.lock.Lock()
	defer s.lock.Unlock()
	host := req.URL.Host
	if fault := s.faults[host]; fault == none || fault == losesItsAnswer {
		s.taken[host] = append(s.taken[host], must.Get(io.ReadAll(req.Body)))
	}
	status := []int{none: http.StatusOK, isDown: http.StatusServiceUnavailable, refusesContent: http.StatusBadRequest, losesItsAnswer: http.StatusGatewayTimeout}
	return &http.Response{StatusCode: status[s.faults[host]], Body: http.NoBody}, nil
}

func (s *hookStory) reconnect() {
	_, other := s.roles()
	s.f.connect(other, records.Hello{})
}

func (s *hookStory) note(format string, args ...any) {
	s.diary = append(s.diary, time.Now().Format("15:04:05 ")+fmt.Sprintf(format, args...))
}

func (s *hookStory) patch(hook, format string, args ...any) {
	s.note(hook+" gets "+format, args...)
	s.must("kept", "PATCH /webhooks/"+hook, fmt.Sprintf(format, args...))
}

func (s *hookStory) raiseSome(n int) {
	for _, scope := range s.raise(n) {
		s.alerts = append(s.alerts, &storyAlert{Scope: scope, id: scope.Alert.ID().String(), inFlood: n > notify.Listed})
	}
	s.note("%d raised, up to %s", n, s.alerts[len(s.alerts)-1].id)
}

func (s *hookStory) step() {
	switch n := s.draw.IntN(100); {
	case n < 35 || s.alerts == nil:
		s.raiseSome(1)
	case n < 37:
		s.raiseSome(25)
	case n < 39:
		for range 25 {
			s.raiseSome(1)
			s.f.wait(2 * time.Second)
		}
	case n < 60:
		s.handle(s.alerts[s.draw.IntN(len(s.alerts))])
	case n < 72:
		hook, fault := []string{"orders", "duty", "pager"}[s.draw.IntN(3)], fault(s.draw.IntN(4))
		s.note("%s has fault %d", hook, fault)
		s.set(func() { s.faults[hook] = fault })
	case n < 78:
		s.patch("orders", `{"url":"https://orders/%d","headers":{"X-Turn":"%[1]d"}}`, len(s.diary))
	case n < 92:
		s.patch("duty", `{"if_unacked_seconds":%d,"repeat_seconds":%d}`, []int{0, 0, 20, 120}[s.draw.IntN(4)], 60*s.draw.IntN(2))
	case n < 96:
		s.key = fmt.Sprintf("%032d", len(s.diary))
		s.patch("pager", `{"secret":%q}`, s.key)
	default:
		leader, _ := s.roles()
		s.note("%s loses its power", leader.name)
		s.powerOff(leader)
		time.Sleep(time.Duration(s.draw.IntN(10_000)) * time.Millisecond)
		s.boot(leader)
		s.settle()
		time.Sleep(10 * time.Second)
		s.reconnect()
	}
}

func (s *hookStory) handle(a *storyAlert) {
	switch n := s.draw.IntN(3); {
	case n == 0 && a.Alert.Ack == nil:
		s.note("%s is acknowledged", a.id)
		s.change([]*assemble.Scope{a.Scope}, acknowledge)
	case n == 1 && a.Alert.Cleared == 0:
		s.note("%s ends", a.id)
		s.change([]*assemble.Scope{a.Scope}, recovery)
	default:
		a.verdict = map[bool]string{true: "bad sensor", false: "real fault"}[a.verdict == "real fault"]
		s.note("%s is a %s", a.id, a.verdict)
		s.must("kept", "PATCH /alerts/review", fmt.Sprintf(`{"alerts":[%q],"verdict":%q}`, a.id, a.verdict))
	}
}

// told is what a receiver has taken, with no repeat and no reminder.
type told struct {
	named  map[string][]string // By alert, the events in their order.
	counts map[string]int      // By event.
	last   map[string]api.Alert
}

func (s *hookStory) toldTo(hook string) told {
	s.lock.Lock()
	defer s.lock.Unlock()
	all, bodies := told{map[string][]string{}, map[string]int{}, map[string]api.Alert{}}, map[string][]byte{}
	for _, body := range s.taken[hook] {
		var m api.Delivery
		s.check(json.Unmarshal(body, &m))
		if earlier := bodies[m.ID]; earlier != nil && !bytes.Equal(earlier, body) {
			s.Errorf("%s has two messages with one id:\n%s\n%s", hook, earlier, body)
		} else if bodies[m.ID] = body; earlier != nil || m.Reminder {
			continue
		}
		all.counts[m.Event] += m.Count
		for _, a := range m.Alerts {
			all.named[a.ID] = append(all.named[a.ID], m.Event)
			if m.Event == api.HookAlertReviewed {
				all.last[a.ID] = a
			}
		}
	}
	return all
}

func (t told) times(a *storyAlert, event string) int {
	return len(slices.DeleteFunc(slices.Clone(t.named[a.id]), func(e string) bool { return e != event }))
}

func (s *hookStory) checkOrders() {
	got := s.toldTo("orders")
	if n := got.counts[api.HookAlertRaised]; n != len(s.alerts) {
		s.Errorf("orders is told of %d alerts, of %d", n, len(s.alerts))
	}
	for _, a := range s.alerts {
		raised, cleared, review := got.times(a, api.HookAlertRaised), got.times(a, api.HookAlertCleared), got.last[a.id].Review
		switch {
		case raised > 1, raised == 0 && !a.inFlood, raised == 1 && got.named[a.id][0] != api.HookAlertRaised, cleared > 1, (cleared == 1) != (a.Alert.Cleared != 0):
			s.Errorf("of %s, orders is told %v", a.id, got.named[a.id])
		case (review != nil) != (a.verdict != "") || review != nil && review.Verdict != a.verdict:
			s.Errorf("%s is a %s, and orders is last told %+v", a.id, a.verdict, review)
		}
	}
}

// checkDuty lets an acknowledgement stand for a page.
func (s *hookStory) checkDuty() {
	got, owed := s.toldTo("duty"), 0
	for _, a := range s.alerts {
		if a.Alert.Ack == nil {
			owed++
		}
		if raised := got.times(a, api.HookAlertRaised); raised > 1 || raised == 0 && !a.inFlood && a.Alert.Ack == nil {
			s.Errorf("of %s, duty is told %v", a.id, got.named[a.id])
		}
	}
	if n := got.counts[api.HookAlertRaised]; n < owed || n > len(s.alerts) {
		s.Errorf("duty is told of %d alerts, of %d, of which %d are unacknowledged", n, len(s.alerts), owed)
	}
}

// checkPager wants an incident to ring under the latest key for each alert that needs somebody, and for no other.
// An incident's lines give the time of each of its alerts.
func (s *hookStory) checkPager() {
	s.lock.Lock()
	defer s.lock.Unlock()
	ringing := map[string][]byte{}
	for _, body := range s.taken["pager"] {
		var e struct {
			Key    string `json:"routing_key"`
			Action string `json:"event_action"`
			Dedup  string `json:"dedup_key"`
		}
		if s.check(json.Unmarshal(body, &e)); e.Key == s.key && e.Action == "trigger" {
			ringing[e.Dedup] = body
		} else if e.Key == s.key {
			delete(ringing, e.Dedup)
		}
	}
	needed := map[string]bool{}
	for _, a := range s.alerts {
		rings := false
		for incident, body := range ringing {
			if a.Alert.Ack == nil && a.Alert.Cleared == 0 && bytes.Contains(body, []byte(a.Alert.Time.UTC().Format("15:04:05 UTC"))) {
				rings, needed[incident] = true, true
			}
		}
		if !rings && !a.inFlood && a.Alert.Ack == nil && a.Alert.Cleared == 0 {
			s.Errorf("the pager doesn't ring for %s", a.id)
		}
	}
	for incident, body := range ringing {
		if !needed[incident] {
			s.Errorf("the pager still rings for %s", body)
		}
	}
}
