package receivers

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// site is a farm's edges, and their one receiver.
type site struct {
	mu       sync.Mutex
	alerts   []model.Alert
	edges    map[string]*Teller
	status   int
	messages []string
}

type edgeOf struct {
	*site
	name string
}

func (s *site) Stranded(Told) []model.Alert {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.alerts)
}

func (e edgeOf) Ask(_ context.Context, receiver string) map[string]*Answer {
	e.mu.Lock()
	edges := maps.Clone(e.edges)
	e.mu.Unlock()
	answers := map[string]*Answer{}
	for name, teller := range edges {
		if told := teller.Answer(receiver); name != e.name && told != nil {
			answers[name] = told
		}
	}
	return answers
}

func (*site) Describe(a *model.Alert) api.Alert { return api.Alert{Shelved: a.Shelved} }

func (*site) Site() string { return "" }

func (s *site) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var m api.Delivery
	err := json.NewDecoder(r.Body).Decode(&m)
	if s.status == http.StatusOK {
		s.messages = append(s.messages, fmt.Sprint(m.Count, " ", m.Event))
	}
	return &http.Response{StatusCode: s.status, Body: http.NoBody}, err
}

func (s *site) start(ctx context.Context, name string) (kill func()) {
	ctx, cancel := context.WithCancel(ctx)
	s.edges[name] = New(name, edgeOf{s, name}, notify.NewSender(func(int) string { return "" }, s))
	go s.edges[name].Serve(ctx, 1, model.Webhook{URL: "http://siren.invalid", Severity: plan.Alert})
	return func() {
		cancel()
		delete(s.edges, name)
	}
}

func (s *site) raise(severity plan.Severity) *model.Alert {
	s.alerts = append(s.alerts, model.Alert{Alert: records.Alert{Severity: severity, Time: sample.Time(len(s.alerts))}})
	return &s.alerts[len(s.alerts)-1]
}

func TestAReceiverHearsOfEachAlertOnceWhileEdgesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{edges: map[string]*Teller{}, status: http.StatusOK}
		after := func(what string, wait time.Duration, do func(), want ...string) {
			s.mu.Lock()
			do()
			s.mu.Unlock()
			time.Sleep(wait)
			s.mu.Lock()
			defer s.mu.Unlock()
			if !slices.Equal(s.messages, want) {
				t.Errorf("after %s it got %q, want %q", what, s.messages, want)
			}
			s.messages = nil
		}
		const soon = 2*patience + time.Millisecond
		var kill func()
		after("a short outage", patience-time.Millisecond, func() {
			kill = s.start(t.Context(), "a")
			s.start(t.Context(), "b")
			s.raise(plan.Alert)
		})
		after("its end", soon, func() { s.alerts = nil })
		after("a storm", soon, func() {
			for range 300 {
				s.raise(plan.Alert)
			}
			s.raise(plan.Warn)
			s.raise(plan.Critical).Shelved = true
			s.raise(plan.Critical).Standing = records.Withdrawn
		}, "300 alert_raised")
		after("a while", soon, func() {})
		after("the teller's death", soon, func() { kill(); s.raise(plan.Critical) }, "1 alert_raised")
		after("its return", soon, func() { s.start(t.Context(), "a"); s.alerts[0].Standing = records.Withdrawn }, "1 alert_withdrawn")
		after("the receiver's failure", 10*time.Minute, func() { s.status = http.StatusBadGateway; s.raise(plan.Alert) })
		if len(s.edges["a"].Problems()) != 1 {
			t.Error("the failure is no problem")
		}
		after("its repair", time.Minute+soon, func() { s.status = http.StatusOK }, "1 alert_raised")
		if problems := s.edges["a"].Problems(); len(problems) > 0 {
			t.Errorf("it still says %q", problems)
		}
	})
}
