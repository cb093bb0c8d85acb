package lang

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
)

func TestStuckIsQuestionedIfEverySensorReportsOnChange(t *testing.T) {
	cat := catalog.Reference(1, 1)
	cat.Kinds[cat.Names().Find("nacelle temp")[0].Kind].OnChange = true
	for text, asks := range map[string]bool{
		"read nacelle temp | alert if stuck for 5 min":                                true,
		"read nacelle temp | rolling mean 10s | alert if stuck for 5 min":             false,
		"read nacelle temp, brake temp | group by turbine | alert if stuck for 5 min": false,
	} {
		if r := Check(text, cat, nil); r.Plan == nil || (r.Outcome == Ask) != asks {
			t.Errorf("%s: %+v", text, r)
		}
	}
}
