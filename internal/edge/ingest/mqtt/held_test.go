package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func TestDataThatComesBeforeItsBirthIsReadOnlyByTheSameAliases(t *testing.T) {
	metric := func(name string, alias int, value float32) []byte {
		return appendMetric(nil, name, alias, nowMillis(), value)
	}
	for name, c := range map[string]struct {
		powerIs, windIs int
		after           time.Duration
		want            []float64
		refused         int
	}{
		"the same birth":                         {1, 2, time.Second, []float64{1, 2, 3, 4}, 0},
		"other aliases":                          {2, 1, time.Second, []float64{1, 4}, 2},
		"a late birth":                           {1, 2, 2 * time.Minute, []float64{1, 2, 3, 4}, 0},
		"a birth in which another alias differs": {1, 3, time.Second, []float64{1, 2, 3, 4}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.node("NBIRTH", 0, metric("power", 1, 1), metric("wind speed", 2, 0))
				b.reconnect()
				refused := 0
				for seq := range int64(2) {
					time.Sleep(time.Second)
					refused += b.node("NDATA", 7+seq, metric("", 1, float32(2+seq)))
				}
				time.Sleep(c.after)
				refused += b.node("NBIRTH", 0, metric("wind speed", c.windIs, 0), metric("power", c.powerIs, 4))
				checkValues(b.T, b.farm.Points(1, power, 0), c.want...)
				if parked := b.node("NBIRTH", 0); refused != c.refused || parked != 0 {
					b.Errorf("%d refused, and %d still parked", refused, parked)
				}
			})
		})
	}
}

func TestDataThatComesBeforeItsBirthOutlastsItsEdge(t *testing.T) {
	onBench(t, func(b *bench) {
		metric := func(name string, value float32) []byte { return appendMetric(nil, name, 1, nowMillis(), value) }
		b.node("NBIRTH", 0, metric("power", 1))
		for seq := range int64(2) {
			b.reconnect()
			time.Sleep(20 * time.Second)
			b.node("NDATA", 7+seq, metric("", float32(2+seq)))
		}
		b.reconnect()
		time.Sleep(time.Second)
		b.node("NBIRTH", 0, metric("power", 4))
		checkValues(b.T, b.farm.Points(1, power, 0), 1, 2, 3, 4)
	})
}

func TestAGapInHeldDataEndsTheValueBeforeIt(t *testing.T) {
	onBench(t, func(b *bench) {
		stop := func(name string, value float32) []byte { return appendMetric(nil, name, 1, nowMillis(), value) }
		start := sample.Now()
		b.node("NBIRTH", 0, stop("stop command", 0))
		b.reconnect()
		for _, seq := range []int64{7, 8, 10} {
			time.Sleep(10 * time.Second)
			b.node("NDATA", seq, stop("", float32(seq)))
		}
		b.node("NBIRTH", 0, stop("stop command", 10))
		if !b.knownAt(start+15*sample.Second) || b.knownAt(start+25*sample.Second) {
			t.Errorf("it reads %+v", b.farm.Read(1, stopCommand, sample.Span{From: start, To: sample.Now()}).Holes)
		}
	})
}

func TestAnEdgeThatWasDroppedAsksForNewBirths(t *testing.T) {
	onBench(t, func(b *bench) {
		b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 0))
		for seq, wantsBirth := range []bool{false, true} {
			b.node("NDATA", int64(seq+1))
			if got := b.sparkplug.nodes[[2]string{"farm", "T1"}].needed; got != wantsBirth {
				t.Errorf("after %d returns, it wants a birth: %v", seq, got)
			}
			b.farm.Rejoins.Add(1)
		}
	})
}

func TestDataAfterAGapWaitsForTheNextBirth(t *testing.T) {
	metric := func(name string, alias int, value float32) []byte {
		time.Sleep(100 * time.Millisecond)
		return appendMetric(nil, name, alias, nowMillis(), value)
	}
	for name, c := range map[string]struct {
		filters   []string
		seq       int64
		powerIs   int
		meanwhile []float64
		want      []float64
	}{
		"a lost NBIRTH with other aliases":  {nil, 1, 2, []float64{1}, []float64{1, 3}},
		"any lost birth with other aliases": {[]string{"spBv1.0/#"}, 9, 2, []float64{1}, []float64{1, 3}},
		"lost data":                         {[]string{"spBv1.0/#"}, 9, 1, []float64{1}, []float64{1, 2, 3}},
		"lost data, and no way to be asked": {nil, 9, 1, []float64{1, 2}, []float64{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.filters = c.filters
				b.node("NBIRTH", 0, metric("power", 1, 1), metric("wind speed", 2, 0))
				b.node("NDATA", 1)
				b.node("NDATA", 2)
				b.node("NDATA", c.seq, metric("", 1, 2))
				checkValues(b.T, b.farm.Points(1, power, 0), c.meanwhile...)
				b.node("NBIRTH", 0, metric("power", c.powerIs, 3), metric("wind speed", 3-c.powerIs, 0))
				checkValues(b.T, b.farm.Points(1, power, 0), c.want...)
			})
		})
	}
}

func TestTheLastDataOfADeadDeviceIsReadByItsSessionsBirth(t *testing.T) {
	for name, c := range map[string]struct {
		then  []string
		bdSeq int64
		want  []float64
	}{
		"its node dies":          {[]string{"NDEATH/T1"}, 4, []float64{1, 2}},
		"its node is born again": {[]string{"DDEATH/T1/meter", "NBIRTH/T1"}, 4, []float64{1, 2}},
		"another session ends":   {[]string{"NDEATH/T1"}, 5, []float64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				send := func(topic string, seq int64, metric []byte) {
					time.Sleep(time.Second)
					b.deliver(packet{topic: "spBv1.0/farm/" + topic, payload: append(appendNumber(nil, payloadSeq, seq), metric...)})
				}
				send("NBIRTH/T1", 0, wholeMetric("bdSeq", nowMillis(), 4))
				send("DBIRTH/T1/meter", 1, appendMetric(nil, "power", 1, nowMillis(), 1))
				b.reconnect()
				send("DDATA/T1/meter", 2, appendMetric(nil, "", 1, nowMillis(), 2))
				for _, topic := range c.then {
					send(topic, 3, wholeMetric("bdSeq", nowMillis(), c.bdSeq))
				}
				checkValues(b.T, b.farm.Points(1, power, 0), c.want...)
			})
		})
	}
}

func TestANodeThatSendsNoBirthAfterAGapGoesOnByItsLast(t *testing.T) {
	onServer(t, func(t *testing.T, port *ingesttest.Port) {
		c := connect5(t, port, errorsTopic)
		send := func(typ, name string, seq int64) {
			time.Sleep(100 * time.Millisecond)
			c.send("spBv1.0/farm/"+typ+"/T1", appendMetric(appendNumber(nil, payloadSeq, seq), name, 1, nowMillis(), float32(seq)))
		}
		send("NBIRTH", "power", 50)
		for _, seq := range []int64{52, 51, 1} {
			send("NDATA", "", seq)
		}
		checkValues(t, port.Points(1, power, 0), 50, 52, 51)
		time.Sleep(7 * time.Second)
		checkValues(t, port.Points(1, power, 0), 50, 52, 51, 1)
		send("NDATA", "", 2)
		checkValues(t, port.Points(1, power, 0), 50, 52, 51, 1, 2)
	})
}

// Whether a gap hides only data, or a birth with other aliases, the input is the same.
func TestDataByAliasIsUnsureFromAGapUntilTheNextBirth(t *testing.T) {
	for want, numbers := range map[string][]int64{
		"50, 1 alias_unconfirmed, 2 alias_unconfirmed, 0, 1":   {1, 2},
		"50, 52 alias_unconfirmed, 53 alias_unconfirmed, 0, 1": {52, 53},
		"50, 52 alias_unconfirmed, 51, 53, 0, 1":               {52, 51, 53},
		"50, 51, 52, 51, 52, 53, 0, 1":                         {51, 52, 51, 52, 53},
	} {
		onBench(t, func(b *bench) {
			send := func(typ, name string, seq int64) {
				time.Sleep(6 * time.Second)
				b.node(typ, seq, appendMetric(nil, name, 1, nowMillis(), float32(seq)))
			}
			send("NBIRTH", "power", 50)
			for _, seq := range numbers {
				send("NDATA", "", seq)
			}
			send("NBIRTH", "power", 0)
			send("NDATA", "", 1)
			if got := b.farm.Marked(power); got != want {
				b.Errorf("the samples are %q, want %q", got, want)
			}
		})
	}
}
