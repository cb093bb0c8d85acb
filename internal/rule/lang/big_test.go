package lang_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
)

// withKinds is the reference fleet with more kinds of temperature, at one rate.
func withKinds(n int, hz float64) *catalog.Catalog {
	cat := catalog.Reference(14, 90)
	for i := range n {
		id := sample.KindID(len(cat.Kinds))
		word := string([]rune{'q', 'a' + rune(i%26), 'a' + rune(i/26%26), 'a' + rune(i/676)})
		cat.Kinds = append(cat.Kinds, catalog.Kind{
			ID: id, Name: "cabinet " + word + " temp", Component: fmt.Sprint("cabinet", i%20), Count: 1, Unit: "°C", Hz: hz, Aliases: []string{"T_" + word},
		})
		cat.Models[0].Kinds = append(cat.Models[0].Kinds, id)
	}
	return cat
}

func TestSilenceShorterThanASlowSensorsIntervalIsQuestioned(t *testing.T) {
	cat := withKinds(1, 1.0/60)
	for hold, want := range map[string]lang.Outcome{"30s": lang.Ask, "2 min": lang.OK} {
		if r := lang.Check("read T_qaaa | warn if silent for "+hold, cat, nil); r.Outcome != want {
			t.Errorf("%s: %s: %s", hold, r.Outcome, r.Message)
		}
	}
}

func BenchmarkLargeCatalogue(b *testing.B) {
	cat := withKinds(3900, 1)
	for name, rule := range map[string]string{
		"gearbox":    "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95",
		"all":        "read all sensors | group by turbine | alert if silent for 10s",
		"everything": "read dc link voltage | critical if above 1200 V | snapshot everything from all farms",
		"misspelt":   "read cabnet qabc tmep | alert if above 95",
		"many":       "read power | alert if above 95 | snapshot " + strings.Repeat("cabinet temps, ", 100) + "gerbox",
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				lang.Check(rule, cat, nil)
			}
		})
	}
}
