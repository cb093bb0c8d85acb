package web

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestANameChangesNothingElseOfWhatEarlierReleasesStored(t *testing.T) {
	raised := []string{api.HookAlertRaised}
	for _, old := range []model.Webhook{
		{URL: "https://a:b@orders.example/x?y=1", Secret: "whsec_not base64!", Events: []string{api.HookSnapshotSaved}},
		{URL: "https://orders.example", Format: api.FormatJSON, Secret: "whsec_a2V5", Key: []byte("key"), Events: raised, Rules: []int{7}, Severity: 2},
		{URL: "smtp://me:a%2Fb%25@relay:587", Format: api.FormatMail, From: "a@example.com", To: []string{"b@example.com", "c@example.com"}, Events: raised, Repeat: sample.Hour},
		{URL: "https://pager.example/", Format: api.FormatPagerDuty, Secret: "0123456789abcdef0123456789abcdef", Events: raised},
		{URL: "https://manager.example/api/v2/alerts", Format: api.FormatAlertmanager, Events: []string{api.HookLinkLost}, IfUnacked: sample.Minute},
	} {
		hook, err := edited(&old, api.WebhookChange{Name: new("duty")})
		if changed := differences(&old, &hook); err != nil || !slices.Equal(changed, []string{"name"}) || !slices.Equal(hook.Key, old.Key) || hook.Lanes != nil {
			t.Errorf("%+v became %+v, which changes its %v: %v", old, hook, changed, err)
		}
	}
}
