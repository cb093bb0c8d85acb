package lang

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
)

func TestLongTimesPutARuleOnTrends(t *testing.T) {
	names := NewVocabulary(catalog.Reference(1, 90))
	for text, onTrends := range map[string]bool{
		"read gearbox bearing temps | rolling mean 1 day | compare with farm | change over 2 weeks | warn if above 3": true,
		"read gearbox bearing temps | rolling mean 1 hour | compare with farm | warn if above 3 for 3 days":           true,
		"read yaw error | only while producing | rolling mean 7 days | warn if outside -4 to 4 degrees":               true,
		"read gearbox oil temp | rolling mean 1 hour | warn if above 90":                                              false,
	} {
		r := names.Check(text, nil)
		if r.Outcome != OK || r.Plan.OnTrends != onTrends || strings.Contains(r.ReadBack, "trends") != onTrends {
			t.Errorf("%s: %s", text, r.Message)
		} else if again := names.Check(r.Tidy, nil); again.Tidy != r.Tidy {
			t.Errorf("%s became %s", r.Tidy, again.Tidy)
		}
	}
	for steps, want := range map[string]string{
		"rolling mean 2 days | change over 29 days | warn if above 3":            "30 days at most",
		"rolling mean 2 months | warn if above 3":                                "30 days at most",
		"compare with last month | warn if above 3":                              "change over 29 days",
		"rolling mean 10s | change over 2 days | warn if above 3":                "Did you mean 10 min?",
		"rolling mean 1 day | warn if above 3 for 30s":                           "Did you mean 10 min?",
		"rolling mean 1 day | warn if above 90 3 times in 1 hour":                "'times in' needs the samples",
		"warn if silent for 2 days":                                              "'silent' needs the samples",
		"only while producing for 10 min | rolling mean 1 day | warn if above 3": "leave out its 'for'",
		"rolling mean 1 day | group by farm | warn if above 90":                  "take highest",
	} {
		if r := names.Check("read gearbox oil temp | "+steps, nil); r.Outcome != Stop || !strings.Contains(r.Message, want) {
			t.Errorf("%s: %s", steps, r.Message)
		}
	}
	if r := names.Check("read all sensors | change over 29 days | warn if above 0", nil); !strings.Contains(r.Message, "ten-minute values on one farm") {
		t.Error(r.Message)
	}
}
