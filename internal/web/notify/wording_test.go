package notify

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestWordsGiveSeverityCodeMessageAndEnd(t *testing.T) {
	c := &Sender{farmName: func(int) string { return "Towie" }}
	code := api.Alert{
		Farm: 3, SensorName: "alarm code", Value: 3130, ValueWord: "pitch fault", RuleName: "pitch", Severity: "critical",
		Standing: api.Confirmed, Message: "Stop it.", Time: 1e9, Cleared: 61e9,
	}
	other := code
	other.Value, other.ValueWord, other.Severity, other.Message = 123456789, "", "warn", "Call the maker."
	const (
		first = "farm 3 (Towie): alarm code 3130 (pitch fault) (pitch, critical) at 1970-01-01 00:00:01 UTC"
		then  = "farm 3 (Towie): alarm code 123456789 (pitch, warn) at 1970-01-01 00:00:01 UTC"
	)
	for _, want := range []struct {
		event  string
		alerts []api.Alert
		lines  []string
	}{
		{api.HookAlertRaised, []api.Alert{other}, []string{"Warning on " + then + ". Call the maker."}},
		{api.HookAlertRaised, []api.Alert{code, other, other}, []string{"Critical: 3 alerts, led by " + first + ". Stop it.", "Also " + then + ". Call the maker.", "Also " + then}},
		{api.HookAlertCleared, []api.Alert{code}, []string{"Cleared on " + first + ". It ended at 1970-01-01 00:01:01 UTC (the value recovered)."}},
	} {
		m := &api.Delivery{Event: want.event, Count: len(want.alerts), Alerts: want.alerts}
		m.Text = c.AlertsText(m)
		if got := c.lines(m); !slices.Equal(got, want.lines) {
			t.Errorf("got %q, want %q", got, want.lines)
		}
	}
}
