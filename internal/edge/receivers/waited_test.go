package receivers

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAlertsThatWaitedOutAnOutageAreAllNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{edges: map[string]*Teller{}, status: http.StatusOK}
		for i := range 26 {
			s.raise(plan.Alert).Raised = sample.Time(2*i) * sample.Second
		}
		for range 30 {
			s.raise(plan.Alert).Raised = sample.Minute
		}
		s.start(t.Context(), "a")
		time.Sleep(time.Minute)
		s.mu.Lock()
		defer s.mu.Unlock()
		if want := []string{"20 alert_raised", "6 alert_raised", "30 alert_raised"}; !slices.Equal(s.messages, want) {
			t.Errorf("it got %q, want %q", s.messages, want)
		}
	})
}
