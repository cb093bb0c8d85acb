package mqtt

import (
	"hash/crc32"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
				b.sparkplug.all.stop()
				b.reconnect()
				for seq := range int64(2) {
					time.Sleep(time.Second)
					b.node("NDATA", 7+seq, metric("", 1, float32(2+seq)))
				}
				time.Sleep(c.after)
				b.node("NBIRTH", 0, metric("wind speed", c.windIs, 0), metric("power", c.powerIs, 4))
				checkValues(b.T, b.farm.Points(1, power, 0), c.want...)
				time.Sleep(time.Minute)
				if refused, parked := b.refusals(), b.parked(); refused != c.refused || parked != 0 {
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
			if got := b.sparkplug.links[[2]string{"farm", "T1"}].node.needed; got != wantsBirth {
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
		"lost data, and no way to be asked": {nil, 9, 1, []float64{1}, []float64{1, 2, 3}},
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

// Whether a gap hides only data, or a birth with other aliases, the input is the same.
func TestDataAfterALostBirthIsNotAnotherSensors(t *testing.T) {
	for powerIs, want := range map[int][]float64{1: {1, 2, 3, 4}, 2: {1, 4}} {
		onBench(t, func(b *bench) {
			b.node("NBIRTH", 50, appendMetric(nil, "power", 1, nowMillis(), 1))
			for seq := range int64(2) {
				time.Sleep(6 * time.Second)
				b.node("NDATA", 1+seq, appendMetric(nil, "", 1, nowMillis(), float32(2+seq)))
			}
			time.Sleep(3 * time.Hour)
			checkValues(b.T, b.farm.Points(1, power, 0), 1)
			if list := b.inputs.AwaitingBirths(); len(list) != 1 || list[0].Count != 2 || list[0].Turbine != 1 || len(b.inputs.ParkedPins()) == 0 {
				b.Errorf("health is told of %+v", list)
			}
			if gaps := b.farm.OwnField().ParkedGaps(1); len(gaps) != 1 || gaps[0].Span.Len() < 6*sample.Second || gaps[0].Span.Len() > sample.Minute {
				b.Errorf("another edge's snapshots are told of %+v", gaps)
			}
			b.node("NBIRTH", 0, appendMetric(nil, "power", powerIs, nowMillis(), 4), appendMetric(nil, "wind speed", 3-powerIs, nowMillis(), 0))
			checkValues(b.T, b.farm.Points(1, power, 0), want...)
			if time.Sleep(time.Minute); b.parked() != 0 || len(b.inputs.ParkedPins()) > 0 {
				b.Errorf("%d still wait", b.parked())
			}
		})
	}
}

func TestDataThatCantBeReadHidesNoBirth(t *testing.T) {
	for typ, want := range map[string][]float64{"NDATA": {1, 2}, "NBIRTH": {1}} {
		onBench(t, func(b *bench) {
			b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 1))
			b.deliver(packet{topic: "spBv1.0/farm/" + typ + "/T1", tooBig: true})
			time.Sleep(time.Second)
			b.node("NDATA", 2, appendMetric(nil, "", 1, nowMillis(), 2))
			checkValues(b.T, b.farm.Points(1, power, 0), want...)
		})
	}
}

// refusals counts those of the bench's edge, and parked the messages that it says wait for a birth.
func (b *bench) refusals() (n int) {
	for _, count := range b.inputs.Counters.Read() {
		n += int(count)
	}
	return n
}

func (b *bench) parked() (n int) {
	for _, r := range b.inputs.AwaitingBirths() {
		n += r.Count
	}
	return n
}

func TestParkedDataIsFoundFromTheLogsAlone(t *testing.T) {
	away := func(b *bench, kind sample.KindID) {
		parkedBy := sample.Now()
		b.farm.Away.Store(new(func(e *log.Entry) bool { return e.Kinds.Has(kind) && e.Arrived <= parkedBy }))
	}
	for name, c := range map[string]struct{ before, after func(*bench) }{
		"no note is ever committed": {func(*bench) {}, func(*bench) {}},
		"the birth is hours later":  {func(*bench) { time.Sleep(5 * time.Hour) }, func(*bench) {}},
		"its edges are away at the birth": {func(b *bench) { away(b, log.ParkedPayloads) }, func(b *bench) {
			time.Sleep(5 * time.Minute)
			b.farm.Away.Store(nil)
		}},
		"the last birth's edges are away": {func(b *bench) { away(b, log.ParkedBirths) }, func(b *bench) {
			time.Sleep(5 * time.Minute)
			b.farm.Away.Store(nil)
		}},
		"the birth's edge dies before it has read them": {func(b *bench) { away(b, log.ParkedPayloads) }, func(b *bench) {
			b.sparkplug.all.stop()
			b.farm.Away.Store(nil)
			b.reconnect()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				metric := func(name string, value float32) []byte { return appendMetric(nil, name, 1, nowMillis(), value) }
				move := func() {
					b.sparkplug.all.stop()
					time.Sleep(time.Second)
					b.reconnect()
				}
				b.farm.NoNotes.Store(true)
				b.node("NBIRTH", 0, metric("power", 1))
				move()
				b.node("NDATA", 7, metric("", 2))
				b.sparkplug.all.stop()
				c.before(b)
				move()
				b.node("NBIRTH", 0, metric("power", 3))
				c.after(b)
				time.Sleep(time.Minute)
				if checkValues(b.T, b.farm.Points(1, power, 0), 1, 2, 3); b.refusals()+b.parked() != 0 {
					b.Errorf("%d refused, and %d parked", b.refusals(), b.parked())
				}
			})
		})
	}
}

func TestSamplesThatOlderFoldersHaveParkedAreRead(t *testing.T) {
	onBench(t, func(b *bench) {
		key, at := ingest.NoteKey(b.who.Name+"/farm/T1//parked"), sample.Now()
		parked := series.Reading{Mode: series.Named, Gateway: uint32(key), Time: at, Status: crc32.ChecksumIEEE([]byte("1 0 power")), Session: metricDouble, Value: 2}
		b.farm.AddNotice(1, windSpeed, parked)
		b.farm.Note(state.Note{Key: key, Value: records.Marshal(struct {
			Group   sample.Group
			Arrived sample.Spans
		}{sample.Group{Turbine: 1, Kind: windSpeed}, sample.Spans{{From: at - 1, To: at + sample.Second}}})})
		time.Sleep(time.Minute)
		b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 3))
		if checkValues(b.T, b.farm.Points(1, power, 0), 2, 3); b.farm.Noted(key) != nil {
			t.Error("they are still parked")
		}
	})
}
