package influx

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
)

// Kinds of one sensor. The first two are periodic, and the others report on change.
const polled, alsoPolled, busy, still sample.KindID = 1, 2, 3, 47

const good = "The operation succeeded. StatusGood (0x0)"

// telegraf writes lines as Telegraf's inputs do, to each of two edges in turn.
type telegraf struct {
	*testing.T
	farm  *ingesttest.Log
	edges []*field.Inputs
	start sample.Time
}

func withTelegraf(t *testing.T, story func(*telegraf)) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.Reference(1, 1)
		cat.Kinds[busy].OnChange, cat.Kinds[still].OnChange = true, true
		for _, kind := range []sample.KindID{polled, alsoPolled, busy, still} {
			cat.Kinds[kind].Aliases = []string{fmt.Sprintf("k%dx", kind)}
		}
		farm := ingesttest.NewLog(t, cat)
		story(&telegraf{t, farm, []*field.Inputs{farm.Field(), farm.Field()}, sample.Now()})
	})
}

func node(kind sample.KindID, value int, status string, t sample.Time) string {
	return fmt.Sprintf("opcua,id=ns\\=2;s\\=N%d,turbine=1 k%[1]dx=%di,Quality=%q %d\n", kind, value, status, t)
}

func heartbeat(t sample.Time) string {
	return fmt.Sprintf("opcua,id=ns\\=0;i\\=2258,turbine=1 heartbeat=%q,Quality=%q %d\n", t.UTC().Format(time.RFC3339Nano), good, t)
}

func register(kind sample.KindID, device string, t sample.Time) string {
	return fmt.Sprintf("modbus,name=%s,slave_id=1,turbine=1,type=input_register k%dx=5 %d\n", device, kind, t)
}

func (g *telegraf) write(body string) {
	g.Helper()
	g.edges[0], g.edges[1] = g.edges[1], g.edges[0]
	w, err := g.edges[0].NewWrite(protocol, ingesttest.Gateway)
	if err != nil {
		g.Fatal(err)
	}
	newLines([]byte(body), 1, new(point)).decode(w)
	if problems, _, err := w.Commit(g.Context()); err != nil || problems != nil {
		g.Fatal(problems, err)
	}
}

// until flushes every 100 ms, up to a second since the start.
func (g *telegraf) until(second sample.Time, body func(now sample.Time) string) {
	for sample.Now() < g.start+second*sample.Second {
		time.Sleep(100 * time.Millisecond)
		g.write(body(sample.Now()))
	}
}

func (g *telegraf) expect(kind sample.KindID, second sample.Time, want string, heard bool) {
	g.Helper()
	t := g.start + second*sample.Second
	if got := g.farm.Value(kind, t); got != want || g.farm.IsHeard(kind, t) != heard {
		g.Errorf("at %d s kind %d is %q, want %q; heard is %t, want %t", second, kind, got, want, g.farm.IsHeard(kind, t), heard)
	}
}

func modbusAlone(now sample.Time) string { return register(polled, "a", now) }

func TestValuesAreUnknownWhileTheirServersHeartbeatHasStopped(t *testing.T) {
	for _, ahead := range []sample.Time{0, -40 * sample.Second, 40 * sample.Second} {
		withTelegraf(t, func(g *telegraf) {
			alive := func(now sample.Time) string {
				if now%sample.Second != 0 {
					return modbusAlone(now)
				}
				return modbusAlone(now) + heartbeat(now+ahead)
			}
			first := node(still, 1, good, g.start-sample.Hour)
			g.write(first)
			g.until(50, alive)
			g.until(60, modbusAlone)
			g.expect(still, 49, "1", true)
			g.expect(still, 55, "?", false)
			g.expect(still, 59, "?", false)
			g.write(node(still, 1, good, sample.Now()))
			g.until(70, alive)
			g.expect(still, 69, "1", true)
		})
	}
}

// Without a heartbeat, a server that has died and one whose values have all come to rest send the same.
func TestAQuietSubscriptionWithNoHeartbeatIsUnsureAndSilent(t *testing.T) {
	for _, dies := range []bool{true, false} {
		withTelegraf(t, func(g *telegraf) {
			moving := func(now sample.Time) string { return modbusAlone(now) + node(busy, 7, good, now) }
			g.write(node(still, 1, good, g.start-sample.Hour))
			g.until(20, moving)
			g.until(60, modbusAlone)
			g.expect(still, 19, "1", true)
			g.expect(busy, 25, "7 source_quiet", false)
			g.expect(still, 59, "1 source_quiet", false)
			if !dies {
				g.until(70, moving)
				g.expect(still, 69, "1", true)
			}
		})
	}
}

func TestOneDeviceDoesNotVouchForAnothersValues(t *testing.T) {
	withTelegraf(t, func(g *telegraf) {
		g.write(register(busy, "a", g.start) + register(still, "b", g.start))
		g.until(10, func(now sample.Time) string { return modbusAlone(now) + register(alsoPolled, "b", now) })
		g.until(20, modbusAlone)
		g.expect(still, 9, "5", true)
		g.expect(still, 15, "?", false)
		g.expect(busy, 15, "5", true)
	})
}

// A counter goes up ten times a second. Its server's queue holds the last three of a stall of 3 s.
func TestChangesThatAQueueHadNoRoomForAreAHole(t *testing.T) {
	for status, isLoss := range map[string]bool{"0x480": true, "1152": true, "0x400": false, good: false} {
		withTelegraf(t, func(g *telegraf) {
			const step = 100 * sample.Millisecond
			count := func(t sample.Time, status string) string { return node(busy, int((t-g.start)/step), status, t) }
			g.until(5, func(now sample.Time) string { return modbusAlone(now) + count(now, good) })
			g.until(8, modbusAlone)
			now := sample.Now()
			g.write(count(now-2*step, status) + count(now-step, good) + count(now, good))
			g.until(10, func(now sample.Time) string { return modbusAlone(now) + count(now, good) })
			var got, want sample.Spans
			for _, hole := range g.farm.Read(1, busy, sample.Span{From: g.start + sample.Second, To: now + sample.Second}).Holes {
				got = got.Add(hole.Span)
			}
			if isLoss {
				want = sample.Spans{{From: g.start + 5*sample.Second + 1, To: now - 2*step - 1}}
			}
			if fmt.Sprint(got) != fmt.Sprint(want) {
				g.Errorf("with the status %s, the holes are %v, want %v", status, got, want)
			}
		})
	}
}
