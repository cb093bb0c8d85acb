package hq_test

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-smtp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAKeyThatIsChangedOutsideTheHoursIsPagedAsTheyBegin(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		now := time.Now().UTC()
		hours := must.Get(model.ParseHours(now.Add(6*time.Minute).Format("15:04-")+now.Add(2*time.Minute).Format("15:04"), "UTC"))
		c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "old", Hours: hours})
		c.raise(1)
		c.gets(3*time.Minute, `"routing_key":"old"`)
		c.editHook(func(w *model.Webhook) { w.Secret = "another" })
		c.gets(time.Minute)
		c.gets(7*time.Minute, `"routing_key":"another"`)
	})
}

func TestANarrowedWebhookIsToldOnlyHowTheRestEnds(t *testing.T) {
	t.Run("a reminder and a wait", func(t *testing.T) {
		inBubble(t, 3, 2, func(r *rig) {
			c := r.onCall(model.Webhook{IfUnacked: 20 * sample.Second, Repeat: sample.Minute})
			told := c.raise(1)
			c.hears(30*time.Second, "alert_raised 1")
			c.raise(2)
			c.editHook(func(w *model.Webhook) { w.Farms = []int{2} })
			c.hears(3*time.Minute, "")
			c.change(told, recovery)
			c.hears(5*time.Second, "alert_cleared 1")
		})
	})
	t.Run("a new key", func(t *testing.T) {
		inBubble(t, 3, 2, func(r *rig) {
			c := r.onCall(model.Webhook{Format: api.FormatPagerDuty, Secret: "old"})
			c.raise(1)
			c.gets(10*time.Second, `"trigger"`)
			c.editHook(func(w *model.Webhook) { w.Farms, w.Secret = []int{2}, "another" })
			c.gets(time.Minute)
		})
	})
}

func TestAWebhookThatBeginsToPageAnnouncesNothingTwice(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		c := r.onCall(model.Webhook{})
		c.f.wait(time.Second)
		told := c.raise(2)
		c.hears(5*time.Second, "alert_raised 2")
		c.change(told[:1], acknowledge)
		c.editHook(func(w *model.Webhook) { w.Repeat = sample.Minute })
		c.hears(70*time.Second, "again alert_raised 1")
		c.change(told, recovery)
		c.hears(5*time.Second, "alert_cleared 2")

		c.editHook(func(w *model.Webhook) { w.Repeat = 0 })
		c.hooks = moved{c, http.StatusServiceUnavailable}
		c.raise(3)
		c.hears(5*time.Second, "")
		c.editHook(func(w *model.Webhook) { w.URL, w.IfUnacked = newAddress, 10*sample.Second })
		c.hears(time.Minute, "alert_raised 3")
	})
}

func TestEachNewRecipientGetsWhatWaitedForThoseWhoHaveGone(t *testing.T) {
	for name, c := range map[string]struct{ before, after []string }{
		"one becomes two": {[]string{"left@example.com"}, []string{"ann@example.com", "bob@example.com"}},
		"two become one":  {[]string{"duty@example.com", "left@example.com"}, []string{"ann@example.com"}},
	} {
		t.Run(name, func(t *testing.T) {
			box, listener := make(mailbox, 8), must.Get(net.Listen("tcp", "127.0.0.1:0"))
			server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return choosyMailbox{box}, nil }))
			go func() { _ = server.Serve(listener) }()
			defer server.Close()

			r, site := withAPI(t)
			must.Get(site.AddWebhook(t.Context(), api.Webhook{Name: "duty", URL: "smtp://" + listener.Addr().String(), From: "windsnap@example.com", To: c.before}))
			scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
			r.connected(1).raise(scope)
			r.await("the refusal", 2*time.Minute, func() bool {
				return len(box) == len(c.before)-1 && must.Get(site.Webhooks(t.Context()))[0].Failing != nil
			})
			must.Get(site.ChangeWebhook(t.Context(), "duty", api.WebhookChange{To: &c.after}))
			waiting := slices.Clone(c.after)
			r.await("a mail to each", time.Minute, func() bool {
				for len(box) > 0 {
					if letter := <-box; strings.Contains(string(letter.body), scope.Alert.ID().String()) {
						waiting = slices.DeleteFunc(waiting, func(to string) bool { return strings.Contains(letter.header.Get("To"), to) })
					}
				}
				return len(waiting) == 0
			})
		})
	}
}
