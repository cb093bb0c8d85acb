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
