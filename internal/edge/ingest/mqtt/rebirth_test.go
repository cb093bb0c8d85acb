package mqtt

import (
	"bytes"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestABridgeThatHasMovedIsAskedForItsQuietNodesBirths(t *testing.T) {
	onBench(t, func(b *bench) {
		b.filters = []string{"spBv1.0/+/NCMD/+"}
		b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 0))
		b.reconnect()
		b.filters = []string{"spBv1.0/+/NCMD/+"}
		b.deliver(packet{topic: "windsnap/1/power", payload: []byte("1")})
		if !bytes.Contains(b.out, []byte("spBv1.0/farm/NCMD/T1")) {
			t.Errorf("it sends %q", b.out)
		}
	})
}

func TestADeviceThatWasBornBeforeAnImportFindsItsTurbine(t *testing.T) {
	onBench(t, func(b *bench) {
		send := func(typ string, seq int64) {
			time.Sleep(time.Second)
			b.deliver(packet{topic: "spBv1.0/farm/" + typ + "/T1/Hilltop", payload: appendMetric(appendNumber(nil, payloadSeq, seq), "power", 1, nowMillis(), float32(seq))})
		}
		b.node("NBIRTH", 0)
		send("DBIRTH", 1)
		cat := catalog.Reference(1, 2)
		cat.Version, cat.Farm(1).Turbine(2).Name = cat.Version+1, "Hilltop"
		b.farm.SetCatalog(cat)
		send("DDATA", 2)
		checkValues(b.T, b.farm.Points(2, power, 0), 2)
		if !b.sparkplug.nodes[[2]string{"farm", "T1"}].needed {
			t.Error("it wants no birth")
		}
	})
}

func TestADeathThatComesLateCountsFromBeforeItsArrival(t *testing.T) {
	for death, want := range map[string]string{"DDEATH/T1/door": "?", "NDEATH/T1": "0 connection_lost"} {
		onBench(t, func(b *bench) {
			defer b.inputs.Stalls.Watch(b.Context())()
			b.node("NBIRTH", 0)
			b.deliver(packet{topic: "spBv1.0/farm/DBIRTH/T1/door", payload: append(appendNumber(nil, payloadSeq, 1), wholeMetric("stop command", nowMillis(), 0)...)})
			time.Sleep(5 * time.Minute)
			payload, died := appendNumber(nil, payloadSeq, 2), sample.Now()
			if death[0] == 'D' {
				payload = appendNumber(payload, payloadTimestamp, nowMillis())
			}
			time.Sleep(30 * time.Second)
			b.deliver(packet{topic: "spBv1.0/farm/" + death, payload: payload})
			for at, want := range map[sample.Time]string{-2 * sample.Minute: "0", 5 * sample.Second: want, sample.Minute: "?"} {
				if got, isHeard := b.farm.Value(stopCommand, died+at), b.farm.IsHeard(stopCommand, died+at); got != want || isHeard != (want != "?") {
					t.Errorf("%s: %v s from the death, the value is %q, and heard: %t", death, at.Seconds(), got, isHeard)
				}
			}
			b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis()-330_000, 0))
			b.expectValue("0")
		})
	}
}
