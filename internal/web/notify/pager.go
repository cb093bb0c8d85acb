package notify

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

// longestSummary is PagerDuty's limit.
const longestSummary = 1024

// pagerActions has the events that don't open an incident.
var pagerActions = map[string]string{api.HookAlertAcked: "acknowledge", api.HookAlertCleared: "resolve", api.HookLinkRestored: "resolve"}

// pagerDutyBody is for version 2 of the Events API.
func pagerDutyBody(key string, m *api.Delivery, lines []string) []byte {
	body := object{"routing_key": key, "dedup_key": m.Incident.ID, "event_action": pagerActions[m.Event]}
	if pagerActions[m.Event] == "" {
		body["event_action"], body["client"], body["client_url"] = "trigger", "windsnap", m.Link
		body["payload"] = object{
			"summary":        shortened(lines[0], longestSummary),
			"source":         fmt.Sprint("windsnap farm ", m.Incident.Farm),
			"severity":       map[string]string{"warn": "warning", "alert": "error", "critical": "critical"}[m.Incident.Severity],
			"custom_details": object{"alerts": lines},
		}
	}
	return must.Get(json.Marshal(body))
}

// alertmanagerBody is for POST /api/v2/alerts. The labels name the incident, so they never change.
// Alertmanager has no acknowledgement, so that ends the alert there.
func alertmanagerBody(m *api.Delivery, lines []string) []byte {
	name := "WindsnapAlert"
	if m.Farm != 0 {
		name = "WindsnapLinkLost"
	}
	alert := object{
		"labels":       object{"alertname": name, "incident": m.Incident.ID, "farm": strconv.Itoa(m.Incident.Farm), "severity": m.Incident.Severity},
		"annotations":  object{"summary": lines[0], "description": strings.Join(lines, "\n")},
		"generatorURL": m.Link,
	}
	if pagerActions[m.Event] != "" { // Its receivers are told with the latest annotations alone, so those must still say what it was.
		ended := fmt.Sprintf("An incident of farm %d has ended, or has been acknowledged or shelved.", m.Incident.Farm)
		if m.Count > 0 || m.Farm != 0 {
			lines = append(slices.Clip(lines), ended)
		} else {
			lines = []string{ended}
		}
		alert["endsAt"], alert["annotations"] = time.Now(), object{"summary": lines[0], "description": strings.Join(lines, "\n")}
	}
	return must.Get(json.Marshal([]object{alert}))
}
