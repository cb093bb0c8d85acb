package mqtt

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// told returns what health says of the bench's edge.
func (b *bench) told() string {
	return fmt.Sprint(b.inputs.AwaitingBirths(), b.inputs.Questions())
}

// A node that can't be asked for a birth loses one message, or its bridge moves. It might have had a birth with other aliases.
func TestWhatAnAliasMeansAfterALossGoesByTheGatewaysRecord(t *testing.T) {
	const all, marked = "1, 2, 3, 4", "1, 2 alias_unconfirmed, 3 alias_unconfirmed, 4 alias_unconfirmed"
	losses := map[string]func(b *bench) (next int64){
		"a gap":            func(*bench) int64 { return 2 },
		"an unread birth":  func(b *bench) int64 { b.deliver(packet{topic: "spBv1.0/farm/NBIRTH/T1", tooBig: true}); return 1 },
		"a move":           func(b *bench) int64 { b.reconnect(); return 1 },
		"a new connection": func(b *bench) int64 { time.Sleep(time.Second); b.connectTo(b.sparkplug.all); return 1 },
		"a move, no notes": func(b *bench) int64 { b.reconnect(); return 1 },
	}
	for record, want := range map[field.Gateway]struct{ samples, health string }{
		{}:                          {"1", "with --aliases fixed"},
		{Aliases: api.AliasesFixed}: {all, "[] []"},
		{IsInherited: true}:         {marked, "--aliases fixed or --aliases changing"},
		{IsInherited: true, Aliases: api.AliasesChanging}: {"1", "restart the node"},
	} {
		for name, lose := range losses {
			t.Run(fmt.Sprint(record, name), func(t *testing.T) {
				onBench(t, func(b *bench) {
					b.farm.Record.Store(&record)
					b.farm.NoNotes.Store(strings.HasSuffix(name, "no notes"))
					b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 1))
					time.Sleep(time.Second)
					seq := lose(b)
					refused := b.refusals()
					for i := range int64(3) {
						time.Sleep(time.Duration(1+10*i) * time.Second)
						b.node("NDATA", seq+i, appendMetric(nil, "", 1, nowMillis(), float32(2+i)))
					}
					if got, told := b.farm.Marked(power), b.told(); got != want.samples || !strings.Contains(told, want.health) {
						t.Errorf("the samples are %q, want %q. Health says %s", got, want.samples, told)
					}
					if b.farm.Record.Store(&field.Gateway{Aliases: api.AliasesFixed}); want.samples == "1" {
						time.Sleep(3 * time.Second)
						if got := b.farm.Marked(power); got != all {
							t.Errorf("once they are declared fixed, the samples are %q", got)
						}
					}
					if time.Sleep(time.Minute); b.told() != "[] []" || b.refusals() > refused {
						t.Errorf("%d refused, and health still says %s", b.refusals(), b.told())
					}
				})
			})
		}
	}
}

func TestInheritedCredentialsGuessNoAliasThatABirthSettles(t *testing.T) {
	for name, c := range map[string]struct {
		wait    time.Duration
		isMoved bool
		want    string
	}{
		"it answers at once":          {2 * time.Second, false, "1, 2, 3, 4"},
		"it answers late":             {time.Minute, false, "1, 2 alias_unconfirmed, 3, 4"},
		"it answers behind a backlog": {time.Minute, true, "1, 2, 3, 4"},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				b.farm.Record.Store(&field.Gateway{IsInherited: true})
				b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 1))
				if time.Sleep(time.Second); c.isMoved {
					b.reconnect()
				}
				b.filters = []string{"spBv1.0/+/NCMD/+"}
				b.node("NDATA", 5, appendMetric(nil, "", 1, nowMillis(), 2))
				time.Sleep(c.wait)
				b.node("NBIRTH", 0, appendMetric(nil, "power", 1, nowMillis(), 3))
				time.Sleep(time.Second)
				b.node("NDATA", 1, appendNumber(appendMetric(nil, "", 1, nowMillis(), 4), payloadTimestamp, nowMillis()))
				if got := b.farm.Marked(power); got != c.want {
					t.Errorf("the samples are %q, want %q", got, c.want)
				}
			})
		})
	}
}

// These have no timestamps of their own, and come over 5 s apart.
func TestNumbersOutOfTurnLoseNoDataAndMarkOnlyGuesses(t *testing.T) {
	for _, c := range []struct {
		numbers []int64
		guessed string
	}{
		{[]int64{1, 2}, "50, 1?, 2?, 0, 1"},
		{[]int64{52, 53}, "50, 52?, 53?, 0, 1"},
		{[]int64{52, 51, 53}, "50, 52 alias_unconfirmed, 51 alias_unconfirmed, 53 alias_unconfirmed, 0, 1 alias_unconfirmed"}, // Something reorders them.
		{[]int64{51, 52, 51, 52, 53}, "50, 51, 52, 51?, 52?, 53?, 0, 1"},                                                      // With new times, they are no resends.
	} {
		for isInherited, mark := range map[bool]string{false: "", true: " alias_unconfirmed"} {
			onBench(t, func(b *bench) {
				b.farm.Record.Store(&field.Gateway{IsInherited: isInherited})
				send := func(typ, name string, seq int64) {
					b.node(typ, seq, appendMetric(nil, name, 1, nowMillis(), float32(seq)))
					time.Sleep(6*time.Second + time.Second/2)
				}
				send("NBIRTH", "power", 50)
				for _, seq := range c.numbers {
					send("NDATA", "", seq)
				}
				send("NBIRTH", "power", 0)
				send("NDATA", "", 1)
				if got, want := b.farm.Marked(power), strings.ReplaceAll(c.guessed, "?", mark); got != want {
					b.Errorf("the samples are %q, want %q", got, want)
				}
			})
		}
	}
}

func TestDataBeforeAnyBirthIsKeptOnMQTT5Too(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		for _, p := range s.births(0) {
			b.deliver(p)
		}
		time.Sleep(time.Second)
		b.reconnect()
		b.codec.version = 5
		refused := b.deliver(s.data(1, 0, false))
		time.Sleep(time.Second)
		for _, p := range s.births(0) {
			b.deliver(p)
		}
		if checkValues(t, b.farm.Points(1, power, 0), s.powers[1]...); refused > 0 {
			t.Error("it was refused")
		}
	})
}

// No timestamp can show that such data has overtaken a birth with other aliases.
func TestDataByAliasWithNoTimestampIsMarkedBehindARelay(t *testing.T) {
	for _, c := range []struct {
		aliases          string
		isOwn, isStamped bool
		want             string
	}{
		{want: "1, 2 alias_unconfirmed, 3"},
		{aliases: api.AliasesChanging, want: "1, 2 alias_unconfirmed, 3"},
		{aliases: api.AliasesFixed, want: "1, 2, 3"},
		{isOwn: true, want: "1, 2, 3"},
		{isStamped: true, want: "1, 2, 3"},
	} {
		onBench(t, func(b *bench) {
			b.farm.Record.Store(&field.Gateway{Aliases: c.aliases})
			if b.codec.isBridge = !c.isOwn; c.isOwn {
				b.connectAsNode()
			}
			for seq, name := range []string{"power", "", "power"} {
				typ, metric := "NDATA", appendMetric(nil, name, 1, nowMillis(), float32(seq+1))
				if c.isStamped {
					metric = appendNumber(metric, payloadTimestamp, nowMillis())
				}
				if seq == 0 {
					typ = "NBIRTH"
				}
				b.node(typ, int64(seq), metric)
				time.Sleep(time.Second)
			}
			isAsked := strings.Contains(b.told(), "--aliases fixed")
			if got := b.farm.Marked(power); got != c.want || isAsked != (c.aliases == "" && got != "1, 2, 3") {
				t.Errorf("%+v: the samples are %q, and health says %s", c, got, b.told())
			}
		})
	}
}
