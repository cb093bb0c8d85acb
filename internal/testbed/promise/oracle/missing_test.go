package oracle_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
)

// stretch is the power of some turbines over some whole seconds.
type stretch struct {
	first, last int
	from, to    sample.Time
	power       float64
}

func TestTurbinesThatComeAndGo(t *testing.T) {
	const start = 1_800_000_000 * sample.Second
	swap := []stretch{{1, 1, 0, 40, 2000}, {2, 4, 0, 17, 2000}, {5, 7, 20, 40, 0}}
	for name, c := range map[string]struct {
		rest  string
		power []stretch
		want  []string
	}{
		"a trip as one comes": {
			"change over 5s | alert if below -5 MW",
			[]stretch{{1, 4, 0, 21, 2000}, {1, 4, 21, 40, 0}, {5, 7, 0, 40, 2000}, {8, 8, 20, 40, 2000}},
			[]string{"21 s: -8000"},
		},
		"a trip that the one that came could make up": {
			"change over 5s | alert if below -5 MW",
			[]stretch{{1, 3, 0, 21, 2000}, {1, 3, 21, 40, 0}, {4, 7, 0, 40, 2000}, {8, 8, 20, 40, 2000}},
			[]string{"25 s: -6000"},
		},
		"a fall that the one that left could make up": {
			"rate of change over 5s | alert if below -1100 kW/s",
			[]stretch{{1, 3, 0, 21, 2000}, {1, 3, 21, 40, 0}, {4, 7, 0, 40, 2000}, {8, 8, 0, 17, 1000}},
			[]string{"25 s: -1200"},
		},
		"a swap":                      {"change over 5s | alert if outside -1 to 1 MW", swap, nil},
		"a swap through a mean":       {"rolling mean 2s | change over 5s | alert if outside -1 to 1 MW", swap, nil},
		"a swap through a max":        {"rolling max 8s | change over 2s | alert if outside -1 to 1 MW", swap, nil},
		"a swap in a total of totals": {"group by farm | take total | change over 5s | alert if outside -1 to 1 MW", swap, nil},
		"a total that lacks one": {
			"alert if below 13 MW",
			[]stretch{{1, 7, 0, 30, 1800}, {1, 7, 30, 40, 1000}, {8, 8, 0, 5, 2000}},
			[]string{"30 s: 7000"},
		},
	} {
		cat := catalog.Reference(1, 8)
		level := "farm"
		if strings.HasPrefix(c.rest, "group by") {
			level = "feeder"
		}
		rule := lang.Check("read power | group by "+level+" | take total | "+c.rest, cat, nil)
		if rule.Outcome == lang.Stop {
			t.Fatal(rule.Message)
		}
		run := &oracle.Run{
			Rule: &oracle.Rule{Condition: &rule.Plan.Condition, Catalog: cat, Farm: cat.Farm(1)},
			Span: sample.Span{From: start - 1, To: start + 39*sample.Second},
		}
		run.Read = func(step int, key api.Key) (points []oracle.Point) {
			if step > 0 {
				return run.Outputs(step, key, run.Span)
			}
			for _, s := range c.power {
				span := sample.Span{From: start + s.from*sample.Second - 1, To: start + s.to*sample.Second - 1}
				for _, at := range oracle.Multiples(20*sample.Millisecond, span) {
					if s.first <= key.Turbine && key.Turbine <= s.last {
						points = append(points, oracle.Point{Time: at, Value: s.power})
					}
				}
			}
			return points
		}
		var got []string
		for _, a := range run.Alerts(api.Key{}) {
			got = append(got, fmt.Sprintf("%v s: %v", (a.Time-start).Seconds(), a.Value))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
