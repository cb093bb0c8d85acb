package lang

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestRecordingsAreTidied(t *testing.T) {
	cat := catalog.Reference(2, 3)
	for text, want := range map[string]string{
		"read power | record if above 1000 kW for 10 min | at most every 7 days": "record if above 1000 kW for 10 min | at most every 7 days",
		"read power | record when above 1000 kW at most once a week":             "record if above 1000 kW | at most every 7 days",
		"read power\nrecord if above 1000, at most every day":                    "record if above 1000 kW | at most every 24 hours",
		"read power | at most every 2 h | record if silent for 30s":              "record if silent for 30s | at most every 2 hours",
		"read turbine state | record if it changes":                              "record if it changes",
		"read power | alert if above 1000 | record wind speed":                   "alert if above 1000 kW | snapshot wind speed",
	} {
		got := Check(text, cat, nil)
		if !strings.HasSuffix(got.Tidy, want) || Check(got.Tidy, cat, nil).Tidy != got.Tidy {
			t.Errorf("%q gives %q: %s", text, got.Tidy, got.Message)
		} else if records := strings.HasPrefix(want, "record"); records != (got.Plan.Records != nil) || records && strings.Contains(got.ReadBack, "alert") {
			t.Errorf("%q has the plan %+v, and reads back as %s", text, got.Plan.Records, got.ReadBack)
		}
	}
}

func TestWhatARecordingCannotDoIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"record if above 1000 | alert if above 2000":                      "no other test",
		"record if above 1000 | record if below 5":                        "no other test",
		"alert if above 1000 | at most every 7 days":                      "goes with 'record if'",
		"record if above 1000 | at most every 10s":                        "from 1 min to 365 days",
		"record if above 1000 at most every 1 day | at most every 2 days": "one 'at most every'",
		"record if above 1000 | at most every":                            "needs a time",
		"record if above 1000 | clear manually":                           "nobody could clear it",
		"record if above 1000 | snapshot power from all farms":            "only its own farm",
		"rolling mean 2 hours | record if above 1000":                     "needs the samples themselves",
		"record if at most every 7 days":                                  "",
		"record if , at most every 7 days":                                "",
	} {
		if got := Check("read power | "+text, catalog.Reference(2, 3), nil); got.Outcome != Stop || !strings.Contains(got.Message, want) {
			t.Errorf("%q gives %s: %s", text, got.Outcome, got.Message)
		}
	}
}

func TestARecordingIsNeverSaidToAlert(t *testing.T) {
	atFullLoad := liveFunc(func(int, sample.Group) []float64 { return []float64{1800} })
	for text, want := range map[string]Outcome{
		"read power | record if above 1.5 MW for 10 min | at most every 7 days":            OK,
		"read gearbox oil temp | record if below 95 | at most every 7 days":                OK,
		"read power | only within 10s after grid voltages below 400 V | record if below 5": OK,
		"read power | only within 5s after wind speed above 20 | record if below 5 for 9s": Ask,
		"read power | compare with farm in % | record if below 80%":                        Ask,
	} {
		if got := Check(text, catalog.Reference(2, 6), atFullLoad); got.Outcome != want || strings.Contains(got.Message+got.ReadBack, "alert") {
			t.Errorf("%q gives %s: %s\n%s", text, got.Outcome, got.Message, got.ReadBack)
		}
	}
}
