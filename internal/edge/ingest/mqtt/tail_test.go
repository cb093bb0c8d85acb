package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A switch is born on, and history then has it off. Whether the next birth shows a lost change depends on which is the later.
func TestABirthIsHeldAgainstTheLatestValueThoughThatCameAsHistory(t *testing.T) {
	for name, c := range map[string]struct {
		historyAgo, reborn int64
		isKnown            bool
	}{
		"it has a later change":        {2_000, 0, true},
		"it takes back a later change": {2_000, 1, false},
		"it ignores older history":     {60_000, 1, true},
		"it has older history":         {60_000, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				const historical = "\x28\x01"
				send := func(typ string, seq int64, metric []byte) {
					b.node(typ, seq, metric, appendNumber(nil, payloadTimestamp, nowMillis()))
				}
				send("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 1))
				time.Sleep(5 * time.Second)
				send("NDATA", 1, wholeMetric("stop command", nowMillis()-c.historyAgo, 0, []byte(historical)...))
				time.Sleep(time.Second)
				send("NDATA", 2, wholeMetric("power", nowMillis(), 1))
				between := sample.Now() + sample.Second/2
				time.Sleep(time.Second)
				send("NBIRTH", 0, wholeMetric("stop command", nowMillis(), c.reborn))
				if isKnown := b.knownAt(between); isKnown != c.isKnown {
					t.Errorf("before the birth, that the value is known is %t", isKnown)
				}
			})
		})
	}
}
