package cli_test

import (
	"strings"
	"testing"
)

func TestAWebhookIsEditedByItsNameAndShowsNoSecret(t *testing.T) {
	sh := newShell(t)
	sh.write("headers", "\ufeffAuthorization: Bearer s3cret-1\r\n\r\nx-site : s3cret-2\r\n")
	sh.run("webhooks,add,https://orders.example.com/s3cret-3,--name,work orders,--header-file,headers,--farm,1", "(work orders)", "not shown again")
	before := sh.backend.Policy().Webhooks[0]
	const edit = "webhooks,edit,Work Orders,"
	var said string
	for flags, why := range map[string]string{
		"--address,https://other.example.com/":  "give Authorization and X-Site again",
		"--address,http://orders.example.com/":  "give Authorization and X-Site again",
		"--address,https://other.example.com/…": "give the whole one",
		"--header,Webhook-Id:s3cret":            "sets the header Webhook-Id itself",
		"--header,Bearer s3cret:x":              "one word",
		"--header,s3cret":                       "NAME: VALUE",
		"--header,X-A:s3cret\nX-B:1":            "one line",
		"--format,alertmanager":                 "Add another webhook",
		"--format,mqtt":                         "a broker's address",
		"--topic,a":                             "only a broker's address",
		"--farm,99":                             "no farm 99",
		"--name,https://s3cret.example.com":     "can't be an address",
		"--json":                                "say what to change",
	} {
		said += sh.run(edit+flags, "error:", why)
	}
	said += sh.run(edit+"--severity,critical,--farm,all,--header,x-site:,--address,https://orders.example.com/s3cret-4", "Changed webhook")
	after := sh.backend.Policy().Webhooks[0]
	if after.ID != before.ID || after.Secret != before.Secret || len(after.Farms) > 0 || len(after.Headers) != 1 || after.Headers["Authorization"] != "Bearer s3cret-1" || after.Edits != 1 {
		t.Errorf("from %+v, it became %+v", before, after)
	}
	said += sh.run("webhooks,list", "work orders", "json with Authorization", "critical or higher") + sh.run("webhooks,list,--json")
	if said += sh.run("audit", "address, farms, headers, severity"); strings.Contains(said, "s3cret") || strings.Contains(said, before.Secret) {
		t.Errorf("a secret shows in %s", said)
	}
	if sh.run(edit+"--new-secret", "not shown again"); sh.backend.Policy().Webhooks[0].Secret == before.Secret {
		t.Error("it has its old secret")
	}
	sh.run(edit+"--if-unacked,5m", "error:", "can't take snapshot_saved")
	sh.run(edit+"--if-unacked,5m,--hours,18-06,--zone,UTC,--event,alert_raised", "alert_raised, alert_acked")
	sh.run(edit+"--if-unacked,0,--hours,", "alert_raised, alert_acked")
	sh.run(edit+"--address,smtp://mail.example.com,--from,a@example.com,--to,b@example.com", "Changed")
	sh.run(edit+"--address,mqtt://scada:a/b#c@broker.example.com", "under windsnap/hq/farms")
	sh.run("webhooks,add,mqtt://broker.example.com", "error:", `"work orders" has the same broker and topic`)
	sh.run("webhooks,add,mqtt://broker.example.com,--topic,a/#", "error:", "no + or #")
	sh.run("webhooks,add,https://example.com,--name,WORK  orders", "error:", "already a webhook named")
	sh.run("webhooks,remove,work orders", "Removed")
}
