package web

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAPasswordNeverMovesAWebhookToAnotherServer(t *testing.T) {
	for typed, want := range map[string]string{
		"smtp://alerts:Ab3/x?Y^9 ü@relay:587":          "alerts Ab3/x?Y^9 ü relay:587",
		"smtps://alerts@site.example:2525#Wind@relay/": "alerts@site.example 2525#Wind relay",
		"smtp://alerts:a%2Fb:%25@c@relay":              "alerts a/b:%@c relay",
		"smtp://alerts:s3cret%@relay":                  "%25 for a percent sign",
		"smtp://relay/s3cret":                          "with nothing after it",
		"https://alerts:s3cret/x@receiver/":            "%2F for /",
		"https://alerts:123#s3cret@receiver/":          "%23 for #",
		"https://receiver/a@b?to=c@d":                  "  receiver",
	} {
		var hook model.Webhook
		req := api.Webhook{URL: typed}
		if strings.HasPrefix(typed, "smtp") {
			req.From, req.To = "a@example.com", []string{"b@example.com"}
		}
		if err := setAddress(&hook, &req); err != nil {
			if !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "s3cret") {
				t.Errorf("%s: %v", typed, err)
			}
			continue
		}
		u := must.Get(url.Parse(hook.URL))
		password, _ := u.User.Password()
		if got := fmt.Sprint(u.User.Username(), " ", password, " ", u.Host); got != want {
			t.Errorf("%s goes to %s", typed, got)
		}
	}
}
