package lang

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
)

func TestWhatNeedsSamplesGetsNoAdviceOnItsTimes(t *testing.T) {
	for _, text := range []string{
		"read tower acceleration | band 0.25 to 0.35 Hz | rolling mean 1 day | warn if above 0.3",
		"read power | only within 10s after rotor speed below 1 | rolling mean 1 day | warn if above 300",
	} {
		if r := Check(text, catalog.Reference(1, 1), nil); !strings.Contains(r.Message, "needs the samples themselves") {
			t.Errorf("%s: %s", text, r.Message)
		}
	}
}

func TestAdviceFitsWhatWasTyped(t *testing.T) {
	for text, want := range map[string]string{
		"read power | record if above 1 MW | at most every 7":   "7 minutes or 7 hours? Write '7 min' or '7 h'. The offer takes minutes.",
		"read power | record if above 1 MW | at most evry day":  "Did you mean 'at most every day'?",
		"read power | record if above 1 MW | at most evry week": "Did you mean 'at most every week'?",
		"read grid frequency | alert if outside 49,5-50,5 Hz":   "I read 50,5 as 50.5.",
	} {
		if r := Check(text, catalog.Reference(1, 1), nil); !strings.Contains(r.Message, want) {
			t.Errorf("%s: %s", text, r.Message)
		}
	}
}
