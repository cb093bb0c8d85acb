package receivers

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// stuckEdge answers the others, but its ledger stands still.
type stuckEdge struct{ edgeOf }

func (stuckEdge) Stranded(Told) []model.Alert { return nil }

// wordyEdge says each alert's severity.
type wordyEdge struct{ edgeOf }

func (wordyEdge) Describe(a *model.Alert) api.Alert { return api.Alert{Severity: a.Severity.String()} }

type path func(*http.Request) (*http.Response, error)

func (p path) RoundTrip(r *http.Request) (*http.Response, error) { return p(r) }

func (s *site) startAs(t *testing.T, name string, farm Farm, to http.RoundTripper) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.edges[name] = New(name, farm, notify.NewSender(func(int) string { return "" }, to))
	go s.edges[name].Serve(t.Context(), 1, model.Webhook{URL: "http://siren.invalid"})
}

func (s *site) hasGot(t *testing.T, wait time.Duration, want ...string) {
	t.Helper()
	time.Sleep(wait)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.messages, want) {
		t.Errorf("it got %q, want %q", s.messages, want)
	}
}

func TestAnEdgeThatAnswersButCannotTellLosesItsTurn(t *testing.T) {
	for name, first := range map[string]func(*site) (Farm, http.RoundTripper){
		"its ledger stands still": func(s *site) (Farm, http.RoundTripper) { return stuckEdge{edgeOf{s, "a"}}, s },
		"it can't reach the receiver": func(s *site) (Farm, http.RoundTripper) {
			return edgeOf{s, "a"}, path(func(*http.Request) (*http.Response, error) { return nil, errors.New("no route") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &site{edges: map[string]*Teller{}, status: http.StatusOK}
				s.raise(plan.Alert)
				farm, to := first(s)
				s.startAs(t, "a", farm, to)
				s.startAs(t, "b", edgeOf{s, "b"}, s)
				s.startAs(t, "c", edgeOf{s, "c"}, s)
				s.hasGot(t, 3*patience+time.Millisecond, "1 alert_raised")
				s.hasGot(t, 5*time.Minute, "1 alert_raised")
			})
		})
	}
}

func TestARefusedAlertHoldsBackNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{edges: map[string]*Teller{}}
		s.raise(plan.Warn)
		s.raise(plan.Alert)
		s.startAs(t, "a", wordyEdge{edgeOf{s, "a"}}, path(func(r *http.Request) (*http.Response, error) {
			var m api.Delivery
			err := json.NewDecoder(r.Body).Decode(&m)
			if slices.ContainsFunc(m.Alerts, func(a api.Alert) bool { return a.Severity == "warn" }) {
				return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, err
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.messages = append(s.messages, m.Alerts[0].Severity)
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
		}))
		s.hasGot(t, 3*patience+time.Millisecond, "alert")
		time.Sleep(10 * time.Minute)
		s.mu.Lock()
		s.raise(plan.Critical)
		s.mu.Unlock()
		s.hasGot(t, 2*patience, "alert", "critical")
		if len(s.edges["a"].Problems()) != 1 {
			t.Error("the refusal is no problem")
		}
	})
}

func TestAReceiverIsTriedEachMinuteWhateverItAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{edges: map[string]*Teller{}, status: http.StatusOK}
		s.raise(plan.Alert)
		busyUntil := time.Now().Add(3 * patience)
		s.startAs(t, "a", edgeOf{s, "a"}, path(func(r *http.Request) (*http.Response, error) {
			if time.Now().Before(busyUntil) {
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {"3600"}}, Body: http.NoBody}, nil
			}
			return s.RoundTrip(r)
		}))
		s.hasGot(t, 2*patience+time.Minute, "1 alert_raised")
	})
}

func TestAHungMessageHoldsBackNoOtherAndIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{edges: map[string]*Teller{}}
		s.raise(plan.Warn)
		ponders := path(func(r *http.Request) (*http.Response, error) { // As a mail server may.
			var m api.Delivery
			err := json.NewDecoder(r.Body).Decode(&m)
			s.mu.Lock()
			for _, a := range m.Alerts {
				s.messages = append(s.messages, a.Severity)
			}
			if s.mu.Unlock(); m.Alerts[0].Severity == "warn" {
				time.Sleep(3 * time.Minute)
			}
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
		})
		s.startAs(t, "a", wordyEdge{edgeOf{s, "a"}}, ponders)
		s.startAs(t, "b", wordyEdge{edgeOf{s, "b"}}, ponders)
		s.hasGot(t, 3*patience+time.Millisecond, "warn")
		s.mu.Lock()
		s.raise(plan.Critical)
		s.mu.Unlock()
		s.hasGot(t, 5*patience, "warn", "critical")
		s.hasGot(t, 5*time.Minute, "warn", "critical")
	})
}
