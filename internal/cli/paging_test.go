package cli_test

import (
	"strings"
	"testing"
)

func TestPagingSettings(t *testing.T) {
	sh := newShell(t)
	const add, key = "webhooks,add,https://pager.example.com,", "0123456789abcdef0123456789abcdef"
	for flags, why := range map[string]string{
		"--hours,18-06":                          "need a time zone",
		"--hours,18-06,--zone,Berlin":            `"Berlin" is none`,
		"--hours,6pm-6am,--zone,UTC":             "two different times",
		"--hours,18-25,--zone,UTC":               "two different times",
		"--zone,UTC":                             "two different times",
		"--repeat,5s":                            "a minute to a week",
		"--if-unacked,200h":                      "at most a week",
		"--format,pagerduty":                     "integration key",
		"--format,alertmanager,--repeat,5m":      "its own settings",
		"--if-unacked,5m,--event,snapshot_saved": "can't take snapshot_saved",
		"--if-unacked,5m,--event,alert_cleared":  "can't take alert_cleared",
	} {
		sh.run(add+flags, "error:", why)
	}
	sh.run("webhooks,list", "There is no webhook")
	sh.write("key", key+"\r\n")
	said := sh.run(add+"--format,pagerduty,--secret-file,key,--if-unacked,10m,--hours,18 – 6:30,--zone,Europe/Berlin", "alert_acked", "link_lost")
	if said += sh.run("webhooks,list", "unacknowledged for 10m0s; 18:00-06:30 Europe/Berlin") + sh.run("webhooks,list,--json"); strings.Contains(said, key) {
		t.Errorf("the key shows in %s", said)
	}
	sh.run("webhooks,test,"+sh.backend.Policy().Webhooks[0].ID, "accepted a test message")
}
