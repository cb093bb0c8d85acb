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
		if !b.sparkplug.links[[2]string{"farm", "T1"}].node.needed {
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

// stamped sends a message of the node whose timestamp is some milliseconds from now, with the switch unless it is a death.
func (b *bench) stamped(typ string, seq, ahead int64) {
	fields := appendNumber(nil, payloadTimestamp, nowMillis()+ahead)
	if typ != "NDEATH" {
		fields = append(fields, wholeMetric("stop command", nowMillis()+ahead, seq)...)
	}
	b.node(typ, seq, fields)
}

func TestAWillThatIsHeldUpBehindDataCountsFromThatsTime(t *testing.T) {
	onBench(t, func(b *bench) {
		defer b.inputs.Stalls.Watch(b.Context())()
		b.stamped("NBIRTH", 0, 0)
		time.Sleep(time.Minute)
		b.stamped("NDATA", 1, -30_000)
		b.node("NDEATH", 0)
		if got := b.farm.Value(stopCommand, sample.Now()-20*sample.Second); got != "1 connection_lost" {
			t.Errorf("the value is %q", got)
		}
	})
}

func TestAWrongClockBackdatesNoDeath(t *testing.T) {
	for name, ahead := range map[string][2]int64{"a fast one's will": {300, 300 - 140_000}, "a slow one's last word": {-120_000, -120_000}} {
		onBench(t, func(b *bench) {
			defer b.inputs.Stalls.Watch(b.Context())()
			b.stamped("NBIRTH", 0, ahead[0])
			time.Sleep(140 * time.Second)
			b.stamped("NDEATH", 0, ahead[1])
			if got := b.farm.Value(stopCommand, sample.Now()-100*sample.Second); got != "0" {
				t.Errorf("100 s before %s, the value is %q", name, got)
			}
		})
	}
}
