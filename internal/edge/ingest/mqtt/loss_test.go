package mqtt

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// bench is a session with no socket, in virtual time.
type bench struct {
	*testing.T
	*session
	farm *ingesttest.Log
}

func onBench(t *testing.T, story func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.Reference(1, 2)
		cat.Kinds[stopCommand].OnChange = true
		b := &bench{T: t, farm: ingesttest.NewLog(t, cat)}
		b.reconnect()
		story(b)
	})
}

// reconnect goes on at another edge.
func (b *bench) reconnect() {
	inputs := b.farm.OwnField()
	all := newNodes(b.Context(), inputs)
	b.Cleanup(all.stop)
	b.connectTo(all)
}

// connectTo makes one more connection to an edge.
func (b *bench) connectTo(all *nodes) *session {
	b.session = &session{inputs: all.inputs, who: ingesttest.Gateway, connected: sample.Now()}
	b.sparkplug.all, b.sparkplug.connected, b.codec.version = all, b.connected, 4
	return b.session
}

// connectionTo returns the Sparkplug half of one, to an edge of its own.
func connectionTo(t testing.TB, inputs *field.Inputs) *sparkplug {
	all := newNodes(t.Context(), inputs)
	t.Cleanup(all.stop)
	return &sparkplug{all: all}
}

// deliver returns the number of refusals.
func (b *bench) deliver(p packet) int {
	w, err := b.inputs.NewWrite(protocol, b.who)
	must(b, err)
	p.typ = 3 // PUBLISH
	_, err = b.handle(w, []packet{p})
	must(b, err)
	_, refused, err := w.Commit(b.Context())
	must(b, err)
	synctest.Wait()
	return refused
}

// node sends a message of turbine 1's Sparkplug node.
func (b *bench) node(typ string, seq int64, metrics ...[]byte) int {
	payload := appendNumber(nil, payloadSeq, seq)
	for _, m := range metrics {
		payload = append(payload, m...)
	}
	return b.deliver(packet{topic: "spBv1.0/farm/" + typ + "/T1", payload: payload})
}

func (b *bench) knownAt(t sample.Time) bool {
	return len(b.farm.Read(1, stopCommand, sample.Span{From: t - 1, To: t}).Holes) == 0
}

func nowMillis() int64 { return time.Now().UnixMilli() }

func TestARefusedMessageEndsTheValuesThatItMayHaveChanged(t *testing.T) {
	data := func(metric []byte) packet {
		return packet{topic: "spBv1.0/farm/NDATA/T1", payload: append(appendNumber(nil, payloadSeq, 1), metric...)}
	}
	text := func(topic, payload string) packet { return packet{topic: "windsnap" + topic, payload: []byte(payload)} }
	for name, c := range map[string]struct {
		packet
		known bool
	}{
		"text":                {packet: text("/1", `{"stop_command":"1"}`)},
		"an object":           {packet: text("/1", `{"stop_command":{}}`)},
		"an odd quality":      {packet: text("", `{"quality":"odd","stop_command":1,"turbine":1}`)},
		"an odd time":         {packet: text("/1", `{"time":"noon","name":"stop_command","value":1}`)},
		"1970":                {packet: text("/1/stop_command", `{"time":"1970-01-01T00:02:10Z","value":1}`)},
		"cut short":           {packet: text("/1", `{"power":1,"stop_command":`)},
		"a word":              {packet: text("/1/stop_command", `ON`)},
		"an item":             {packet: text("", `{"values":[{"id":"Farm.T1.stop_command","q":"odd","v":1}]}`)},
		"too big":             {packet: packet{topic: "windsnap/1/stop_command", tooBig: true}},
		"another sensor":      {text("/1", `{"power":1,"quality":"odd"}`), true},
		"a later record":      {text("/1", `[{"stop_command":1},{"power":`), true},
		"Sparkplug's seconds": {packet: data(wholeMetric("stop command", 946_684_810, 1))},
		"Sparkplug's quality": {packet: data(wholeMetric("stop command", 0, 1, qualityProperty("odd")...))},
		"Sparkplug, rounded":  {packet: data(wholeMetric("stop command", 0, 1<<60+1))},
		"Sparkplug, no value": {packet: data(appendBytes(nil, payloadMetric, appendBytes(nil, metricName, []byte("stop command"))))},
		"not Sparkplug":       {packet: data([]byte{0xFF})},
		"Sparkplug, too big":  {packet: packet{topic: "spBv1.0/farm/NDATA/T1", tooBig: true}},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 0))
				time.Sleep(10 * time.Second)
				refused := b.deliver(c.packet)
				if known := b.knownAt(sample.Now() + sample.Minute); refused != 1 || known != c.known {
					t.Errorf("%d refused, and known: %v", refused, known)
				}
			})
		})
	}
}

func TestAGapAfterHistoryMayHaveHeldLiveChanges(t *testing.T) {
	onBench(t, func(b *bench) {
		const historical = "\x28\x01"
		b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 0))
		time.Sleep(10 * time.Second)
		b.node("NDATA", 1, wholeMetric("stop command", nowMillis()-300_000, 1, []byte(historical)...))
		time.Sleep(10 * time.Second)
		b.node("NDATA", 4)
		if b.knownAt(sample.Now() - 5*sample.Second) {
			t.Error("the value is restated across the gap")
		}
	})
}

func TestAWillThatIsReadOnWakingIsFromBeforeTheStall(t *testing.T) {
	onBench(t, func(b *bench) {
		frozen := b.session
		frozen.will = &packet{topic: "windsnap/1/power", payload: []byte("0")}
		frozen.inputs.Stalls.UnreadSince()
		time.Sleep(3 * time.Second)
		b.reconnect()
		b.deliver(packet{topic: "windsnap/1/power", payload: []byte("1")})
		time.Sleep(4 * time.Second)
		must(t, frozen.hangUp(b.Context(), nil)())
		checkValues(t, b.farm.Points(1, power, 0), 0, 1)
	})
}

func TestATimeOrTurbineCountsWhereverARecordHasIt(t *testing.T) {
	for payload, kept := range map[string]bool{
		`{"timestamp":$MS,"turbine":2,"metrics":[{"name":"power","value":1}]}`: true,
		`{"values":{"time":$MS,"turbine":"T2","power":1}}`:                     true,
		`{"tags":{"time":"$MS","turbine":"2"},"fields":{"power":1}}`:           true,
		`{"values":[{"id":"power","v":1,"timestamp":$MS,"turbine":2}]}`:        true,
		`{"turbine":2,"values":{"when":$MS,"power":1}}`:                        false,
		`{"turbine":2,"tags":{"when":"$MS"},"fields":{"power":1}}`:             false,
		`{"turbine":2,"values":[{"id":"power","v":1,"when":$MS}]}`:             false,
	} {
		onBench(t, func(b *bench) {
			sent := nowMillis() - 20_000
			refused := b.deliver(packet{topic: "windsnap/1", payload: []byte(strings.ReplaceAll(payload, "$MS", fmt.Sprint(sent)))})
			points := b.farm.Points(2, power, 0)
			isRight := len(points) == 1 && points[0].Time == sample.Time(sent)*sample.Millisecond && refused == 0
			isRefused := len(points) == 0 && refused == 1
			if kept && !isRight || !kept && !isRefused || len(b.farm.Points(1, power, 0)) > 0 {
				t.Errorf("%s: %d refused, and kept %+v", payload, refused, points)
			}
		})
	}
}

func TestAValueThatIsNotFiniteCostsNoOther(t *testing.T) {
	onBench(t, func(b *bench) {
		refused := b.deliver(packet{topic: "windsnap/1", payload: []byte(`{"wind_speed":NaN,"power":1,"stop_command":-Infinity,"Gear_Oil_Temp":Infinity}`)})
		checkValues(b.T, b.farm.Points(1, power, 0), 1)
		if refused != 3 {
			t.Errorf("%d refused", refused)
		}
	})
}
