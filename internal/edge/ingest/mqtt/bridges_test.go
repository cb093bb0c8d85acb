package mqtt

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

var oneSwitch = series.Shape{Kind: stopCommand, Sensors: 1, OnChange: true}

// twinBridge is one of two from a broker. It keeps what it can't send.
type twinBridge struct {
	id      string
	session *session // Nil while it is cut off.
	taker   uint64
	queue   []packet
	last    packet // That it has sent.
}

// bridged is a node behind two of those.
type bridged struct {
	*bench
	bridges [2]twinBridge
	seq     int64
}

func (n *bridged) connect(to *twinBridge) {
	n.comeBack(0)
	n.will = nil
	n.hello.clientID, n.sparkplug.client, n.codec.isBridge, to.session = to.id, to.id, true, n.session
	n.flush(to)
}

func (n *bridged) flush(to *twinBridge) {
	for ; to.session != nil && len(to.queue) > 0; to.queue = to.queue[1:] {
		n.session = to.session
		to.last = to.queue[0]
		n.deliver(to.last)
		entries := n.farm.Entries(1)
		to.taker = entries[len(entries)-1].ID.Taker
		time.Sleep(time.Millisecond)
	}
}

// publish takes a second.
func (n *bridged) publish(typ string, metric []byte) {
	payload := appendNumber(appendNumber(metric, payloadTimestamp, nowMillis()), payloadSeq, n.seq)
	for i := range n.bridges {
		to := &n.bridges[i]
		to.queue = append(to.queue, packet{topic: "spBv1.0/farm/" + typ + "/T1", qos: 1, payload: payload})
		n.flush(to)
	}
	n.seq++
	time.Sleep(time.Second)
}

// play takes one step of a story. A capital letter names a bridge.
func (n *bridged) play(step string, first int) {
	own := &n.bridges[(first+strings.Count(step, "B"))%2]
	switch strings.TrimLeft(step, "AB ") {
	case "birth":
		n.seq = 0
		n.publish("NBIRTH", appendMetric(nil, "stop command", 1, nowMillis(), 1))
	case "change":
		n.publish("NDATA", appendMetric(nil, "", 1, nowMillis(), 0))
	case "loss":
		n.seq++
	case "ends":
		n.die(own.session)
		own.session = nil
	case "loses its edge":
		births := series.LooseEndsIn(n.farm.Entries(1), oneSwitch, 0).Births
		for _, birth := range births {
			if birth.Taker == own.taker {
				n.farm.AddNotice(1, stopCommand, birth.Doubt(sample.Now()))
			}
		}
		own.session = nil
	case "drops its first":
		own.queue = own.queue[1:]
	case "drops its last":
		own.queue = own.queue[:len(own.queue)-1]
	case "sends its last again": // With no flag, as in a clean session.
		own.queue = slices.Insert(own.queue, 0, own.last)
	case "returns":
		n.connect(own)
	default:
		n.Fatalf("%q is no step", step)
	}
	for range 2 {
		n.publish("NDATA", wholeMetric("Properties/count", nowMillis(), n.seq))
	}
}

// inForceNow returns the carry that can replace all entries.
func inForceNow(entries []log.Entry) []log.Entry {
	now := sample.Now()
	return []log.Entry{{
		ID: log.ID{Taker: 1 << 60}, Form: log.Field, Flags: log.Carry | log.Changes, Arrived: now, Span: sample.Span{From: now - 1, To: now},
		Kinds: sample.KindsOf(stopCommand), Data: series.Carry(entries, oneSwitch, now),
	}}
}

// Each story gives the switch's final value just after each of its steps.
func TestASwitchIsKnownWhileOneOfTwoBridgesLasts(t *testing.T) {
	for story, want := range map[string]string{
		"A ends, change":                                                  "1 0",
		"A loses its edge, change":                                        "1 0",
		"A ends, B ends":                                                  "1 ?",
		"A ends, change, B ends":                                          "1 0 ?",
		"A loses its edge, change, B loses its edge":                      "1 0 ?",
		"A ends, birth, B ends":                                           "1 1 ?",
		"A ends, A returns, birth, B ends, A ends":                        "1 1 1 1 ?",
		"A ends, loss, birth":                                             "1 ? 1",
		"A ends, change, A drops its last, A returns, birth":              "1 0 0 0 1",
		"A ends, B ends, change, loss, A returns, B returns, birth":       "1 ? ? ? ? ? 1",
		"A ends, B ends, A sends its last again, A returns, birth":        "1 1 1 1 1",
		"loss, birth":                                                     "? 1",
		"A ends, B ends, A returns, birth":                                "1 1 1 1",
		"A ends, B ends, B returns, birth":                                "1 1 1 1",
		"A ends, B ends, A drops its first, A returns, birth":             "1 ? ? ? 1",
		"A ends, B ends, loss, A returns, B returns, birth":               "1 ? ? ? ? 1",
		"A loses its edge, B loses its edge, A returns, birth, B returns": "1 1 1 1 1",
		"A loses its edge, B loses its edge, B returns, birth, A returns": "1 1 1 1 1",
	} {
		for first := range 2 {
			onBench(t, func(b *bench) {
				b.farm.Record.Store(&field.Gateway{IsTwin: true})
				n := &bridged{bench: b, bridges: [2]twinBridge{{id: "first"}, {id: "second"}}}
				n.connect(&n.bridges[0])
				n.connect(&n.bridges[1])
				n.play("birth", first)
				var times []sample.Time
				var carried [][]log.Entry
				var logged []int
				for step := range strings.SplitSeq(story, ", ") {
					entries := b.farm.Entries(1)
					carried, logged = append(carried, inForceNow(entries)), append(logged, len(entries))
					n.play(step, first)
					times = append(times, sample.Now()-sample.Second)
				}
				var got []string
				for i, at := range times {
					got = append(got, strings.Fields(b.farm.Value(stopCommand, at))[0])
					for j := range i + 1 {
						entries, second := slices.Concat(carried[j], b.farm.Entries(1)[logged[j]:]), at-at%sample.Second
						read := series.Read(entries, oneSwitch, sample.Span{From: second - 1, To: second}, false)
						if isKnown := len(read.Holes) == 0; isKnown != (got[i] != "?") {
							t.Errorf("%s, with bridge %d as A: after step %d, a carry from before step %d gives the holes %v", story, first+1, i+1, j+1, read.Holes)
						}
					}
				}
				if got := strings.Join(got, " "); got != want {
					t.Errorf("%s, with bridge %d as A: %s, want %s", story, first+1, got, want)
				}
			})
		}
	}
}
