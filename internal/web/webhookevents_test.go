package web

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAnEditOfPagingTakesNoEventAwayAndLeavesNoneBehind(t *testing.T) {
	orders := must.Get(checkedWebhook(&api.Webhook{URL: "https://orders.example/", Events: []string{api.HookAlertRaised, api.HookAlertReviewed}}, hqTopic))
	chat := must.Get(checkedWebhook(&api.Webhook{URL: "https://chat.example/", Format: api.FormatSlack}, hqTopic))
	for _, change := range []api.WebhookChange{{Repeat: new(600)}, {IfUnacked: new(600)}, {Hours: new("18-06"), Zone: new("UTC")}} {
		if hook, err := edited(&orders, change); err == nil || !strings.Contains(err.Error(), api.HookAlertReviewed) {
			t.Errorf("it has the events %v, and says %v", hook.Hears(), err)
		}
		hook := must.Get(edited(&chat, change))
		hook = must.Get(edited(&hook, api.WebhookChange{Name: new("night")}))
		hook = must.Get(edited(&hook, api.WebhookChange{Repeat: new(0), IfUnacked: new(0), Hours: new("")}))
		if changed := differences(&chat, &hook); !slices.Equal(changed, []string{"name"}) {
			t.Errorf("there and back changes its %v", changed)
		}
	}
}

func TestMailIsGuardedOnceItsAddressChanges(t *testing.T) {
	stored := must.Get(checkedWebhook(&api.Webhook{URL: "smtp://relay.example", From: "a@example.com", To: []string{"b@example.com"}}, hqTopic))
	named := must.Get(edited(&stored, api.WebhookChange{Name: new("duty")}))
	moved := must.Get(edited(&named, api.WebhookChange{URL: new("smtp://other.example")}))
	if renamed := must.Get(edited(&moved, api.WebhookChange{Name: new("night")})); named.GuardsMail || !moved.GuardsMail || !renamed.GuardsMail {
		t.Errorf("it is guarded: %t, %t, %t", named.GuardsMail, moved.GuardsMail, renamed.GuardsMail)
	}
}
