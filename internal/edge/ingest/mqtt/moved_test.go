package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestASwitchIsKnownThroughABridgesMoveOnlyIfNoMessageIsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		last    string
		numbers []int64
		resent  bool
		bdSeq   int64
		want    string
	}{
		"the numbers go on":       {"DDATA", []int64{3, 4}, false, 7, "1"},
		"the last comes again":    {"DDATA", []int64{2, 3}, true, 7, "1"},
		"the numbers begin again": {"DDATA", []int64{2, 3}, false, 7, "?"},
		"the first is lost":       {"DDATA", []int64{4, 5}, false, 7, "?"},
		"a later one is lost":     {"DDATA", []int64{3, 5}, false, 7, "?"},
		"the node has restarted":  {"DDATA", []int64{3, 4}, false, 8, "?"},
		"the device had died":     {"DDEATH", []int64{3, 4}, false, 7, "?"},
		"nothing shows it":        {"DDATA", nil, false, 7, "?"},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				send := func(topic string, seq int64, resent bool, metric []byte) {
					time.Sleep(100 * time.Millisecond)
					b.deliver(packet{topic: "spBv1.0/farm/" + topic, qos: 1, resent: resent, payload: append(appendNumber(nil, payloadSeq, seq), metric...)})
				}
				beBorn := func(bdSeq int64) {
					send("NBIRTH/T1", 0, false, wholeMetric("bdSeq", nowMillis(), bdSeq))
					send("DBIRTH/T1/door", 1, false, wholeMetric("stop command", nowMillis(), 1))
				}
				b.bridgeMoves()
				beBorn(7)
				send(c.last+"/T1/door", 2, false, nil)
				b.die(b.session)
				b.bridgeMoves()
				for i, seq := range c.numbers {
					send("NDATA/T1", seq, c.resent && i == 0, nil)
				}
				beBorn(c.bdSeq)
				if got := b.farm.Value(stopCommand, sample.Now()-30*sample.Second); got != c.want {
					t.Errorf("during the move, the value is %q", got)
				}
				b.die(b.session)
				b.expectValue("?")
			})
		})
	}
}
