package trends

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	longestStep = 366 * trend.Day
	firstMonday = 4 * trend.Day
)

// stepOf takes any length, since a dashboard makes one from its width. It rounds that up
// to one that ten-minute rows can make: a multiple of theirs that divides a day, or whole days.
func stepOf(p *serve.Params) trend.Period {
	length := lengthOf(cmp.Or(strings.ToLower(p.Text("step")), "10m"))
	if length <= 0 || length > longestStep.Start() {
		p.Refuse("step", "a length of up to 366 days, such as 10m, 1h, 1d or 1w")
		return 1
	}
	step := trend.PeriodOf(length-1) + 1
	for trend.Day%step != 0 && step%trend.Day != 0 {
		step++
	}
	return step
}

// lengthOf gives zero for what is no length.
func lengthOf(text string) sample.Time {
	for unit, days := range map[string]uint64{"d": 1, "w": 7, "y": 365} {
		if count, has := strings.CutSuffix(text, unit); has {
			n, _ := strconv.ParseUint(count, 10, 16)
			return sample.Time(min(n*days, 999)) * trend.Day.Start()
		}
	}
	length, _ := time.ParseDuration(text)
	return sample.Time(length)
}

// startOfStep counts steps from a Monday, so that weeks begin on one.
func startOfStep(at sample.Time, step trend.Period) trend.Period {
	return (trend.PeriodOf(at) - firstMonday).Floor(step) + firstMonday
}
