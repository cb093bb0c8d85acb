package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/series"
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

// connectAsNode gives the connection the will of turbine 1's node.
func (b *bench) connectAsNode() { b.will = &packet{topic: "spBv1.0/farm/NDEATH/T1"} }

// relay sends a message of turbine 1's node as a bridge does. A birth has the switch on.
func (b *bench) relay(typ string, count int64, resent bool) {
	payload := appendNumber(nil, payloadSeq, count%256)
	if payload = append(payload, wholeMetric("Properties/count", 0, count)...); typ == "NBIRTH" {
		payload = append(payload, wholeMetric("stop command", nowMillis(), 1)...)
	}
	b.deliver(packet{topic: "spBv1.0/farm/" + typ + "/T1", qos: 1, resent: resent, payload: payload})
	time.Sleep(time.Millisecond)
}

func TestASwitchIsKnownThoughItsBridgesLastEdgeReadsOnAfterAnAbsence(t *testing.T) {
	for name, c := range map[string]struct {
		away        time.Duration
		read, first int64
		want        string
	}{
		"a few are sent again": {5 * time.Second, 20, 2, "1"},
		"the numbers wrap":     {5 * time.Second, 400, 2, "1"},
		"it was long away":     {2 * time.Minute, 20, 2, "1"},
		"one is lost":          {5 * time.Second, 400, 402, "?"},
		"many are lost":        {5 * time.Second, 20, 200, "?"},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.bridgeMoves()
				b.relay("NBIRTH", 0, false)
				b.relay("NDATA", 1, false)
				b.loseEdge()
				during := sample.Now()
				time.Sleep(c.away)
				for count := int64(2); count <= c.read; count++ {
					b.relay("NDATA", count, false)
				}
				b.die(b.session)
				b.bridgeMoves()
				b.relay("NDATA", c.first, true)
				b.relay("NBIRTH", 0, false)
				for _, at := range []sample.Time{during, sample.Now() - sample.Second} {
					if got := b.farm.Value(stopCommand, at); got != c.want {
						t.Errorf("%.0f s before the birth, the value is %q", (sample.Now() - at).Seconds(), got)
					}
				}
			})
		})
	}
}

func TestASwitchIsKnownThroughAnAbsenceThatItsConnectionOutlasts(t *testing.T) {
	for name, c := range map[string]struct {
		isBridge bool
		numbers  []int64
		want     string
	}{
		"a quiet node":                 {false, nil, "1"},
		"the numbers go on":            {true, []int64{1, 2}, "1"},
		"one is lost":                  {false, []int64{1, 3}, "?"},
		"a quiet node behind a bridge": {true, nil, "?"},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.bridgeMoves()
				if b.codec.isBridge = c.isBridge; !c.isBridge {
					b.connectAsNode()
				}
				b.relay("NBIRTH", 0, false)
				b.loseEdge()
				during := sample.Now() - sample.Second
				for _, count := range c.numbers {
					b.relay("NDATA", count, false)
				}
				b.relay("NBIRTH", 0, false)
				if got := b.farm.Value(stopCommand, during); got != c.want {
					t.Errorf("during the absence, the value is %q", got)
				}
				b.loseEdge()
				b.expectValue("?")
			})
		})
	}
}

func TestOnlyASwitchsOwnBreaksMakeItUnknownThroughABridgesMove(t *testing.T) {
	for name, c := range map[string]struct {
		topic  string
		metric []byte
		want   string
	}{
		"a tag that is no sensor":     {"NDATA/T1", wholeMetric("spare", 0, 7), "1"},
		"another device's birth":      {"DBIRTH/T1/T2", wholeMetric("stop command", 0, 0), "1"},
		"another device's death":      {"DDEATH/T1/T2", nil, "1"},
		"another's undeclared alias":  {"DDATA/T1/T2", appendMetric(nil, "", 9, 0, 0), "1"},
		"its node's undeclared alias": {"NDATA/T1", appendMetric(nil, "", 9, 0, 0), "?"},
		"a change that is refused":    {"NDATA/T1", wholeMetric("stop command", 5, 0), "?"},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.bridgeMoves()
				b.relay("NBIRTH", 0, false)
				b.die(b.session)
				b.bridgeMoves()
				b.deliver(packet{topic: "spBv1.0/farm/" + c.topic, qos: 1, payload: append(appendNumber(nil, payloadSeq, 1), c.metric...)})
				time.Sleep(2 * time.Second)
				b.relay("NDATA", 2, false)
				b.relay("NBIRTH", 0, false)
				if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got != c.want {
					t.Errorf("during the move, the value is %q", got)
				}
			})
		})
	}
}

// A starved edge can't read the others' logs, and the farm may log its doubt before it gets the next birth.
func TestABirthVoidsADoubtThatItsEdgeHasNotSeen(t *testing.T) {
	onBench(t, func(b *bench) {
		defer b.inputs.Stalls.Watch(b.Context())()
		b.connectAsNode()
		b.relay("NBIRTH", 0, false)
		time.Sleep(time.Minute)
		births := series.LooseEndsIn(b.farm.Entries(1), series.Shape{Kind: stopCommand, Sensors: 1, OnChange: true}, 0).Births
		dropped := sample.Now()
		time.Sleep(2 * time.Second)
		b.farm.Rejoins.Add(1)
		b.relay("NDATA", 1, false)
		time.Sleep(5 * time.Second)
		b.relay("NBIRTH", 0, false)
		b.farm.AddNotice(1, stopCommand, births[0].Doubt(dropped))
		if got := b.farm.Value(stopCommand, dropped+3*sample.Second); got != "1" {
			t.Errorf("during the absence, the value is %q", got)
		}
	})
}

func TestABirthThatIsReadOnWakingVoidsTheDoubtsAboutTheLast(t *testing.T) {
	for _, again := range [][]string{{"NBIRTH/T1", "DBIRTH/T1/door"}, {"DBIRTH/T1/door"}} {
		onBench(t, func(b *bench) {
			b.connectAsNode()
			var seq int64
			beBorn := func(topics ...string) {
				for _, topic := range topics {
					metric := wholeMetric("stop command", nowMillis(), 1)
					if seq++; topic == "NBIRTH/T1" {
						seq, metric = 0, nil
					}
					b.deliver(packet{topic: "spBv1.0/farm/" + topic, payload: appendNumber(appendNumber(metric, payloadTimestamp, nowMillis()), payloadSeq, seq)})
				}
			}
			beBorn("NBIRTH/T1", "DBIRTH/T1/door")
			b.loseEdge()
			b.farm.Rejoins.Add(-1) // The edge has yet to hear of that.
			beBorn(again...)
			if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got != "1" {
				t.Errorf("before %v, the value is %q", again, got)
			}
		})
	}
}
