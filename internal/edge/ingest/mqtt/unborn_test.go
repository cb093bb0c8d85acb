package mqtt

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// unasked is a site behind a bridge that relays no commands.
type unasked struct {
	*bench
	site
	record field.Gateway
	last   packet
}

// newUnasked makes the power too slow to be a sign of life, so that a device may be quiet.
func newUnasked(b *bench) *unasked {
	b.farm.Catalog().Kinds[power].Hz = 0.1
	return &unasked{bench: b}
}

func (u *unasked) publish(list ...packet) {
	for _, u.last = range list {
		u.deliver(u.last)
		time.Sleep(10 * time.Millisecond)
	}
}

func (u *unasked) firstsBirth() packet {
	return u.message("DBIRTH", "/T1", appendMetric(nil, "stop command", 11, nowMillis(), 0))
}

func (u *unasked) connect() {
	u.comeBack(3 * time.Second)
	u.will, u.codec.isBridge, u.hello.clientID, u.sparkplug.client = nil, true, "bridge", "bridge"
}

// play takes one step of a story, and then has only the second turbine send for a while.
func (u *unasked) play(step string) {
	u.playAlone(step)
	for i := 0; i < 8 && u.seq > 0; i++ {
		u.publish(u.data(2, 0, false))
		time.Sleep(time.Second)
	}
}

func (u *unasked) playAlone(step string) {
	switch step {
	case "birth":
		u.publish(u.births(0)...)
	case "move":
		u.die(u.session)
		u.connect()
	case "kill":
		u.sparkplug.all.stop()
		u.loseEdge()
		u.connect()
	case "kill and resend":
		u.sparkplug.all.stop()
		u.loseEdge()
		u.connect()
		u.publish(u.last)
	case "lossy move":
		u.die(u.session)
		u.seq++
		u.connect()
	case "a while":
		for range 600 {
			u.publish(u.data(2, 0, false))
			time.Sleep(500 * time.Millisecond)
		}
	case "move that loses a round", "long move":
		var queue []packet
		u.die(u.session)
		for range 256 {
			queue = append(queue, u.data(2, 0, false))
			time.Sleep(500 * time.Millisecond)
		}
		if u.connect(); step == "long move" {
			u.publish(queue...)
		}
	case "full queue":
		queued := u.message("NDATA", "")
		u.die(u.session)
		u.seq++
		u.connect()
		u.publish(queued)
		time.Sleep(2 * time.Second)
	case "absence":
		u.loseEdge()
	case "gap":
		u.seq++
	case "change":
		u.publish(u.data(1, 0, true))
	case "death":
		u.publish(u.message("DDEATH", "/T1"))
	case "its birth":
		u.publish(u.firstsBirth())
	case "move and deaths", "move and its birth":
		u.playAlone("move")
		queue := []packet{u.message("DDEATH", "/T2"), u.message("DDEATH", "/T1")}
		if step == "move and its birth" {
			queue = append(queue, u.firstsBirth())
		}
		w, err := u.inputs.NewWrite(protocol, u.who) // They come before the clerk has looked.
		must(u, err)
		for i := range queue {
			queue[i].typ = packets.PUBLISH
		}
		_, err = u.handle(w, queue)
		must(u, errors.Join(err, w.Start(u.Context())()))
	case "fixed":
		u.record.Aliases = api.AliasesFixed
		u.farm.Record.Store(new(u.record))
	case "twin":
		u.record.IsTwin = true
		u.farm.Record.Store(new(u.record))
	default:
		u.Fatalf("%q is no step", step)
	}
}

// Each story gives what the first turbine's switch finally was 2 s into each step after the birth, and is at the end.
func TestASwitchIsKnownWithNoBirthIfTheNumbersGoOn(t *testing.T) {
	for story, want := range map[string]string{
		"fixed, birth, move":                             "0 0",
		"fixed, birth, kill":                             "0 0",
		"fixed, birth, kill and resend":                  "0 0",
		"fixed, birth, kill, move, kill, change":         "0 0 0 1 1",
		"fixed, birth, absence":                          "0 0",
		"fixed, birth, kill, absence, kill":              "0 0 0 0",
		"fixed, birth, move, birth, move":                "0 0 0 0",
		"fixed, birth, twin, kill, move, kill":           "0 0 0 0 0",
		"fixed, birth, move and its birth, kill":         "? 0 0",
		"fixed, birth, move and deaths, its birth, kill": "? 0 0 0",
		"fixed, birth, lossy move":                       "? ?",
		"fixed, birth, lossy move, move, absence":        "? ? ? ?",
		"fixed, birth, move, lossy move":                 "0 ? ?",
		"fixed, birth, a while, move that loses a round": "0 ? ?",
		"fixed, birth, a while, long move":               "0 0 0",
		"fixed, birth, full queue":                       "? ?",
		"fixed, birth, move, gap, move":                  "0 ? ? ?",
		"fixed, birth, death, move":                      "? ? ?",
		"fixed, birth, move, death, move":                "0 ? ? ?",
		"birth, move":                                    "? ?",
		"birth, move, fixed":                             "0 0 0",
		"birth, kill, change, fixed":                     "0 1 1 1",
		"birth, lossy move, change, fixed":               "? 1 1 1",
		"birth, lossy move, change, fixed, gap":          "? 1 1 ? ?",
		"birth, lossy move, change, gap, fixed":          "? ? ? ? ?",
		"birth, lossy move, change, death, fixed":        "? ? ? ? ?",
		"birth, kill, change, fixed, kill, absence":      "0 1 1 1 1 1",
	} {
		t.Run(story, func(t *testing.T) {
			onBench(t, func(b *bench) {
				u := newUnasked(b)
				u.connect()
				var times []sample.Time
				for step := range strings.SplitSeq(story, ", ") {
					if u.seq > 0 {
						times = append(times, sample.Now()+2*sample.Second)
					}
					u.play(step)
				}
				var got []string
				for _, at := range append(times, sample.Now()-sample.Second) {
					got = append(got, strings.Fields(b.farm.Value(stopCommand, at))[0])
				}
				if got := strings.Join(got, " "); got != want {
					t.Errorf("the switch is %s, want %s", got, want)
				}
				if !strings.HasSuffix(want, "?") && !strings.Contains(story, "lossy") {
					u.expectBound()
				}
			})
		})
	}
}

// expectBound wants the switch known from a carry alone, and unknown once the connection's edge has gone.
func (b *bench) expectBound() {
	b.Helper()
	next := sample.Now() - sample.Now()%sample.Second + sample.Second
	carry := inForceNow(b.farm.Entries(1))
	if births := series.LooseEndsIn(carry, oneSwitch, 0).Births; len(births) != 1 || len(series.Read(carry, oneSwitch, sample.Span{From: next - 1, To: next}, false).Holes) > 0 {
		b.Errorf("a carry has %d connections, or a hole", len(births))
	}
	b.loseEdge()
	if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got != "?" {
		b.Errorf("with its edge gone, the switch is %q", got)
	}
}

// The edge that had read the birth went away before it could acknowledge that.
func TestASwitchIsKnownThroughAMoveThatBeginsWithAResentBirth(t *testing.T) {
	onBench(t, func(b *bench) {
		birth := packet{topic: "spBv1.0/farm/NBIRTH/T1", qos: 1, payload: appendNumber(wholeMetric("stop command", nowMillis(), 1), payloadTimestamp, nowMillis())}
		b.bridgeMoves()
		b.deliver(birth)
		b.die(b.session)
		b.bridgeMoves()
		birth.resent = true
		b.deliver(birth)
		for count := range int64(60) {
			b.relay("NDATA", count+1, false)
		}
		if b.farm.Value(stopCommand, b.connected-sample.Second) == "?" {
			t.Error("no number is missing, and the switch is unknown")
		}
	})
}

func TestASwitchIsKnownThroughAMoveThatResendsItsDevicesBirth(t *testing.T) {
	for first := range 3 { // Of some data, the NBIRTH and the DBIRTH.
		for want, lost := range map[string]int64{"0": 0, "?": 1} {
			onBench(t, func(b *bench) {
				u := newUnasked(b)
				u.connect()
				u.play("birth")
				unanswered := append([]packet{u.data(1, 0, false)}, u.births(0)...)
				u.publish(unanswered...)
				unanswered = append(unanswered, u.data(1, 0, false))
				u.seq += lost
				during := sample.Now() + 2*sample.Second
				u.sparkplug.all.stop()
				u.loseEdge()
				u.connect()
				u.publish(append(unanswered[first:], u.data(1, 0, false))...)
				u.play("birth")
				if got := strings.Fields(b.farm.Value(stopCommand, during))[0]; got != want {
					t.Errorf("from message %d, with %d lost, the switch is %q", first, lost, got)
				}
			})
		}
	}
}
