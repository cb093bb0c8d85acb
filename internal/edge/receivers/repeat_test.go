package receivers

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// loneEdge reaches no other, and links to its own pages.
type loneEdge struct{ edgeOf }

func (e loneEdge) Site() string { return "https://" + e.name }

type delivery struct{ id, body string }

type inbox chan delivery

func (in inbox) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	in <- delivery{r.Header.Get("Webhook-Id"), string(body)}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func TestMessagesWithOneIDHaveTheSameBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, in := &site{}, make(inbox)
		s.raise(plan.Alert)
		for _, name := range []string{"a", "b"} {
			teller := New(name, loneEdge{edgeOf{s, name}}, notify.NewSender(func(int) string { return "" }, in))
			go teller.Serve(t.Context(), 1, model.Webhook{URL: "http://siren.invalid"})
		}
		if first, second := <-in, <-in; first.id == second.id && first.body != second.body {
			t.Errorf("one id has two bodies:\n%s\n%s", first.body, second.body)
		}
	})
}
