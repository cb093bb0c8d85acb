package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A twin rounds its times to seconds, and one of its connections lags by 4 s. Their messages come in turns.
func TestRoundedStampsAreASecondApart(t *testing.T) {
	var samples []Sample
	for at := epoch; at < epoch+60*second; at += second {
		for _, stamp := range []sample.Time{at, at - 4*second} {
			for n := range uint64(10) {
				samples = append(samples, Sample{Stamp: stamp, Arrived: at + second, Says: uint64(stamp) + n})
			}
		}
	}
	if step := Periodic(samples, 100*ms, nil, Terms{}).step; step != second {
		t.Errorf("a sample that is %v s ahead would follow on", step.Seconds())
	}
}
