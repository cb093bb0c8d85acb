package stage_test

import (
	"runtime"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
)

const estimatedTurbines = 6

// estimated has a rule for each way of taking memory or time.
var estimated = map[string]string{
	"limits":      "read all sensors | alert if above 1000",
	"silent":      "read all sensors | warn if silent for 10s",
	"means":       "read all sensors | rolling mean 10s | alert if above 1000",
	"long mean":   "read gearbox temps | rolling mean 5 min | alert if above 1000",
	"long change": "read gearbox temps | change over 5 min | alert if above 1000",
	"long chain":  "read gearbox temps | rolling mean 1s | rolling std dev 1s | rolling max 2 min | warn if above 1000",
	"fine":        "read gearbox vibration | group by turbine | take highest | alert if above 1000",
	"pairs":       "read gearbox bearing temps | minus gearbox oil temp | alert if above 1000",
	"gated":       "read gearbox vibration | only while producing | rolling rms 10s | alert if above 1000",
	"peers":       "read all sensors | rolling mean 1s | compare with farm | warn if above 1000000",
	"turnover":    "read power | group by farm | take total | rolling mean 1 min | change over 1 min | critical if below -20 MW",
}

func estimateOf(tb testing.TB, rule string) stage.Load {
	cat := catalog.Reference(1, estimatedTurbines)
	return stage.Estimate(check(tb, rule, cat), cat, 1)
}

func TestEstimateIsNearWhatTasksHold(t *testing.T) {
	for name, rule := range estimated {
		l := newLoad(t, rule, estimatedTurbines, 0)
		// A farm keeps more outputs than a task does by itself.
		for range stage.KeptOutputs / plan.Tick {
			for _, task := range l.tasks {
				task.Keep(l.now - stage.KeptOutputs)
			}
			l.tick()
		}
		with := heapBytes()
		l.tasks = nil
		held := with - heapBytes()
		runtime.KeepAlive(l)
		// The estimate also has the edge's own share of each task, which is most of a small one.
		const edgesShare = 10 << 10 * estimatedTurbines
		if want := estimateOf(t, rule).Bytes; held > want || want > 2.5*held+edgesShare {
			t.Errorf("%s: its tasks hold %.0f kB, and the estimate is %.0f kB", name, held/1e3, want/1e3)
		}
	}
}

// BenchmarkEstimate reports how much of their estimated time the stages alone take.
func BenchmarkEstimate(b *testing.B) {
	for name, rule := range estimated {
		b.Run(name, func(b *testing.B) {
			l := newLoad(b, rule, estimatedTurbines, 0)
			for b.Loop() {
				l.tick()
			}
			cores := 10 * b.Elapsed().Seconds() / float64(b.N)
			b.ReportMetric(cores/estimateOf(b, rule).Cores, "of-estimate")
		})
	}
}
