package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The watch has missed a step back. Each flush has its end first, so whenever it checks within one, it is sure of nothing.
func TestALookOverrulesAWatchWhoseFlushesComeInNoOrder(t *testing.T) {
	clocks, w := []records.Clock{{Sensors: []records.SensorID{0}, Offset: 5 * second, At: epoch + 45*second}}, Watch{Period: period}
	w.Recall(Sent{First: epoch + 30*second, Last: epoch + 30*second, Arrived: epoch + 30*second})
	add := func(after, last, now sample.Time) {
		w.Continues(after+period, after+2*period) // It learns the step from each message.
		w.Add(Sent{First: after + period, Last: last, Arrived: now, Offset: 5 * second}, now)
	}
	for last := epoch + 55*second; last < epoch+120*second; last += 5 * second {
		now := last + 5*second
		add(last-2*second, last, now)
		w.Check(clocks, now)
		add(last-5*second, last-2*second, now+10*ms)
		w.Check(clocks, now+second)
		w.Overrule(now + 2*second)
		if hole, _ := w.Doubt(); last < epoch+90*second && !hole.Has(epoch+40*second) {
			t.Fatalf("it is overruled after only %v s", (now - epoch - 60*second).Seconds())
		}
	}
	if hole, _ := w.Doubt(); hole.Has(epoch + 40*second) {
		t.Error("it still doubts what looks have agreed on for a minute")
	}
}
