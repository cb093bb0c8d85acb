package notify

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// farm gives "farm 3 (Long Ridge)".
func (s *Sender) farm(id int) string {
	if name := s.farmName(id); name != "" {
		return fmt.Sprintf("farm %d (%s)", id, name)
	}
	return fmt.Sprint("farm ", id)
}

func clock(t sample.Time) string { return t.UTC().Format("2006-01-02 15:04:05 UTC") }

// LinkText words the loss or the return of a link that went down at some time.
func (s *Sender) LinkText(event string, farm int, since sample.Time) string {
	if event == api.HookLinkLost {
		return fmt.Sprintf("No link to %s since %s. Either that is down, or half or more of its edge machines are. Its alerts may not be sent here until it is back.", s.farm(farm), clock(since))
	}
	return fmt.Sprintf("The link to %s is back. It had been down since %s.", s.farm(farm), clock(since))
}

// RemovedFarmText ends the story of a lost link that will not be back.
func RemovedFarmText(farm int) string {
	return fmt.Sprintf("Farm %d is no longer in the layout, so its link is not watched.", farm)
}

// about gives "farm 3 (Long Ridge), turbine 41: oil temp 96.2 °C (hot gearbox, critical) at ...".
func (s *Sender) about(a *api.Alert) string {
	place := s.farm(a.Farm) + strings.TrimPrefix(a.Place(), fmt.Sprint("farm ", a.Farm))
	labels := []string{cmp.Or(a.RuleName, fmt.Sprint("rule ", a.Rule)), a.Severity}
	if a.Standing != api.Confirmed {
		labels = append(labels, a.Standing)
	}
	return fmt.Sprintf("%s: %s (%s) at %s", place, a.NamedReading(), strings.Join(labels, ", "), clock(sample.Time(a.Time)))
}

// raisedOpenings puts the severity first, where a mail's subject or a phone shows it.
var raisedOpenings = map[string]string{"warn": "Warning on", "alert": "Alert on", "critical": "Critical alert on"}

// AlertsText words a message that has alerts.
func (s *Sender) AlertsText(m *api.Delivery) string {
	first := &m.Alerts[0]
	var one, many string
	switch m.Event {
	case api.HookAlertRaised:
		one, many = raisedOpenings[first.Severity], "%d alerts"
		if first.Severity == "critical" {
			many = "Critical: %d alerts"
		}
	case api.HookAlertConfirmed:
		one, many = "Confirmed on", "%d alerts confirmed"
	case api.HookAlertAcked:
		one, many = "Acknowledged on", "%d alerts acknowledged"
	case api.HookAlertWithdrawn:
		one, many = "Withdrawn on", "%d alerts withdrawn"
	case api.HookAlertCleared:
		one, many = "Cleared on", "%d alerts cleared"
	case api.HookAlertReviewed:
		one, many = "Reviewed on", "%d alerts reviewed"
	default:
		one = fmt.Sprintf("Snapshot saved, %s, for", first.State)
		many = fmt.Sprintf("Snapshots saved for %%d alerts, %d of them partial", m.Partial)
	}
	opening := one
	if m.Count > 1 {
		opening = fmt.Sprintf(many, m.Count) + ", led by"
	}
	return oneLine(fmt.Sprintf("%s %s. %s", opening, s.about(first), detail(m.Event, first)))
}

// detail is what a message says after an alert's time: what to do, or how it ended.
func detail(event string, a *api.Alert) string {
	switch event {
	case api.HookAlertRaised, api.HookAlertConfirmed:
		return strings.TrimSpace(a.Message + " " + a.TimingReason)
	case api.HookAlertAcked:
		if a.Ack != nil {
			return strings.TrimSpace(fmt.Sprintf("By %s. %s", a.Ack.By, a.Ack.Note))
		}
	case api.HookAlertReviewed:
		if r := a.Review; r != nil && r.Verdict != "" {
			return strings.TrimSpace(fmt.Sprintf("The verdict of %s is: %s. %s", r.VerdictBy, r.Verdict, r.Note))
		}
		return "Its verdict has been taken back."
	case api.HookAlertWithdrawn:
		return a.StandingReason
	case api.HookAlertCleared:
		if a.Active {
			return "Late samples have since shown that it still lasts."
		}
		return fmt.Sprintf("It ended at %s (%s).", clock(sample.Time(a.Cleared)), cmp.Or(a.ClearedBy, "the value recovered"))
	}
	return ""
}

func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }

// lines words a message for people: its text without the link, and then a line for each other alert. No detail comes twice.
func (s *Sender) lines(m *api.Delivery) []string {
	lines := []string{strings.TrimSuffix(m.Text, " "+m.Link)}
	said := map[string]bool{"": true}
	for i := range m.Alerts {
		line, more := "Also "+s.about(&m.Alerts[i]), detail(m.Event, &m.Alerts[i])
		if !said[more] {
			line, said[more] = line+". "+more, true
		}
		if i > 0 {
			lines = append(lines, oneLine(line))
		}
	}
	if rest := m.Count - len(m.Alerts); rest > 0 {
		lines = append(lines, fmt.Sprintf("And %d more.", rest))
	}
	return lines
}
