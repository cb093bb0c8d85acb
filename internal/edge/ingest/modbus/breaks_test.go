package modbus

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// touchy is a device on which a request for some registers ruins its connection.
type touchy struct {
	first, last uint16
	with        error
	// answers, unless zero, is after how many it closes each connection. It takes no new one for deafFor after it has.
	answers int
	deafFor time.Duration
	takes   time.Duration // For an answer, beyond a millisecond.
	// room, unless zero, is how many connections it serves. It hangs up on any other.
	room int32

	isMended, isOff atomic.Bool
	open, dials     atomic.Int32
	deafUntil       atomic.Int64
}

type touchyConnection struct {
	Client
	device   *touchy
	answered int
	ruined   error
}

func (d *touchy) dial() (Client, error) {
	if d.dials.Add(1); d.isOff.Load() || time.Now().UnixNano() < d.deafUntil.Load() {
		return nil, syscall.ECONNREFUSED
	}
	c := &touchyConnection{device: d}
	if open := d.open.Add(1); d.room != 0 && open > d.room {
		c.ruined = io.EOF
	}
	return c, nil
}

func (c *touchyConnection) Close() error {
	c.device.open.Add(-1)
	return nil
}

func (c *touchyConnection) ReadRegisters(first, count uint16, _ modbus.RegType) ([]uint16, error) {
	d := c.device
	if time.Sleep(time.Millisecond + d.takes); d.isOff.Load() {
		return nil, io.EOF
	}
	if c.ruined == nil && d.with != nil && !d.isMended.Load() && first <= d.last && first+count > d.first {
		c.ruined = d.with
	}
	if errors.Is(c.ruined, modbus.ErrRequestTimedOut) {
		time.Sleep(answerPatience)
	}
	if c.ruined != nil {
		return nil, c.ruined
	}
	if c.answered++; c.answered == d.answers {
		c.ruined = io.EOF
		d.deafUntil.Store(time.Now().Add(d.deafFor).UnixNano())
	}
	return make([]uint16, count), nil
}

func (d *touchy) connect(t *testing.T, rows string) *directtest.Line {
	t.Cleanup(func() { time.Sleep(2 * answerPatience) })
	return directtest.Connect(t, func(ctx context.Context, device *direct.Device, line direct.Line) error {
		return PollOver(ctx, d.dial, device.Sensors, line)
	}, directtest.Device(header+rows, "modbus://plc", ""))
}

// samplesIn10s begins after a wait.
func samplesIn10s(line *directtest.Line, wait time.Duration) (count int, got directtest.Got) {
	new(faulty).watch(line, wait, func(g *directtest.Got) {
		for _, readings := range g.Readings {
			count += len(readings)
		}
		got = directtest.Got{Lacks: g.Lacks, Warnings: g.Warnings, Err: g.Err}
	})
	return count, got
}

func TestARegisterThatRuinsItsConnectionCostsOnlyItself(t *testing.T) {
	for _, with := range []error{modbus.ErrProtocolError, modbus.ErrBadUnitId, io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, modbus.ErrRequestTimedOut} {
		for bad, name := range map[uint16]string{0: "temp 1 (holding 0: ", 3: "temp 4 (holding 3: ", 100: "power (holding 100: ", 200: "spare (holding 200: "} {
			for _, d := range []*touchy{{}, {answers: 1}} {
				synctest.Test(t, func(t *testing.T) {
					d.first, d.last, d.with = bad, bad, with
					line := d.connect(t, "temp,,10,,8,holding 0,int16\npower,,10,,,holding 100,int16\nspare,,10,,,holding 200,int16")
					if count, g := samplesIn10s(line, 20*time.Second+95*time.Millisecond); count != 900 || g.Lacks != nil || !strings.HasPrefix(g.Warnings, "The device does not give "+name) {
						t.Errorf("%v at %d, with %d answers a connection: %d of 900 samples, and %+v", with, bad, d.answers, count, g)
					}
					d.isMended.Store(true)
					if count, g := samplesIn10s(line, 40*time.Second); count != 1000 || g.Warnings != "" {
						t.Errorf("after %v at %d: %d of 1000 samples, and %+v", with, bad, count, g)
					}
				})
			}
		}
	}
}

func TestARunOfSuchRegistersIsFoundInTheOnlyBlockOfADeviceWithOneConnection(t *testing.T) {
	for _, room := range []int32{0, 1} {
		for _, first := range []uint16{0, 15, 40} {
			synctest.Test(t, func(t *testing.T) {
				d := &touchy{first: first, last: first + 19, with: io.EOF, room: room}
				if count, g := samplesIn10s(d.connect(t, "temp,,1,,60,holding 0,int16"), 10500*time.Millisecond); count != 400 {
					t.Errorf("from %d on, with room for %d: %d of 400 samples, and %+v", first, room, count, g)
				}
			})
		}
	}
}

func TestADeviceThatClosesAfterItsAnswersLosesNothing(t *testing.T) {
	for _, d := range []*touchy{{answers: 1}, {answers: 2}, {answers: 1, deafFor: 100 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			line := d.connect(t, "oil,,1,,,holding 0,int16\npower,,1,,,holding 100,int16\nspare,,1,,,holding 200,int16")
			if count, g := samplesIn10s(line, 900*time.Millisecond); count != 30 || g.Lacks != nil || g.Warnings != "" {
				t.Errorf("after %d answers: %d of 30 samples, and %+v", d.answers, count, g)
			}
		})
	}
}

func TestADeviceThatIsFullIsNotFloodedAndIsReadOnceItHasRoom(t *testing.T) {
	for _, getsRoom := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d := &touchy{room: 1}
			d.open.Store(1)
			line := d.connect(t, "temp,,1,,100,holding 0,int16\npower,,1,,,holding 200,int16")
			if time.Sleep(10500 * time.Millisecond); d.dials.Load() > 15 {
				t.Errorf("it has had %d connections", d.dials.Load())
			}
			if getsRoom {
				d.open.Add(-1)
			}
			count, g := samplesIn10s(line, 20*time.Second)
			if getsRoom && (count != 1010 || g.Warnings != "") || !getsRoom && (g.Err == nil || !strings.Contains(g.Err.Error(), "fewer connections than two")) {
				t.Errorf("%d samples, and %+v", count, g)
			}
		})
	}
}

func TestWhatCameBeforeADevicesEndIsDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(touchy)
		line := d.connect(t, "oil,,1,,,holding 0,int16\ndoor,,1,yes,,holding 1,int16\nspare,,1,,,holding 200,int16")
		time.Sleep(2*time.Second + 1500*time.Microsecond)
		d.isOff.Store(true)
		time.Sleep(time.Second)
		line.Look(func(g *directtest.Got) {
			door := g.Readings["door"]
			if len(g.Readings["oil"]) != 3 || len(door) != 2 || !door[1].Lost || g.Err == nil || !strings.Contains(g.Err.Error(), "holding 200") {
				t.Errorf("got %+v", g)
			}
		})
	})
}

func TestADeviceThatIsSlowToTakeItsNextConnectionGivesEveryBlock(t *testing.T) {
	const rows = "oil,,0.1,,,holding 0,int16\npower,,0.1,,,holding 100,int16\nspare,,0.1,,,holding 200,int16"
	for _, answers := range []int{1, 2} {
		for _, deafFor := range []time.Duration{600 * time.Millisecond, 2500 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				line := (&touchy{answers: answers, deafFor: deafFor}).connect(t, rows)
				if count, g := samplesIn10s(line, 19*time.Second); count != 3 || g.Lacks != nil || g.Warnings != "" || g.Err != nil {
					t.Errorf("deaf for %v after %d answers: %d of 3 samples, and %+v", deafFor, answers, count, g)
				}
			})
		}
	}
}

func TestNoBlockIsStarvedHoweverLongADeviceTakesNoConnection(t *testing.T) {
	for _, deafFor := range []time.Duration{700 * time.Millisecond, 40 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			d := &touchy{answers: 1, deafFor: deafFor}
			line := d.connect(t, "oil,,10,,,holding 0,int16\ndoor,,1,yes,,holding 100,int16\nspare,,1,,,holding 200,int16")
			time.Sleep(600 * time.Millisecond)
			line.Look(func(g *directtest.Got) {
				if len(g.Readings["oil"]) != 1 || g.Interruptions == 0 {
					t.Errorf("while it waits: %+v", g)
				}
			})
			time.Sleep(10 * deafFor)
			line.Look(func(g *directtest.Got) {
				isLost := func(r direct.Reading) bool { return r.Lost }
				if len(g.Readings["oil"]) < 2 || len(g.Readings["spare"]) < 2 || !slices.ContainsFunc(g.Readings["door"], isLost) || g.Lacks == nil {
					t.Errorf("deaf for %v: %+v", deafFor, g)
				}
			})
			if d.dials.Load() > 2000 {
				t.Errorf("deaf for %v, it was dialled %d times", deafFor, d.dials.Load())
			}
		})
	}
}

func TestADeviceThatGoesAfterOneWholePollEndsThePoller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(touchy)
		line := d.connect(t, "oil,,1,,,holding 0,int16\npower,,1,,,holding 100,int16")
		time.Sleep(100 * time.Millisecond)
		d.isOff.Store(true)
		line.Await("the connection's end", func(g *directtest.Got) bool { return g.Err != nil })
	})
}

// The fast block takes most of a connection's answers, though those are more than there are blocks.
func TestAFastBlockStarvesNoOtherOnShortConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &touchy{answers: 6, deafFor: time.Second, takes: 60 * time.Millisecond}
		line := d.connect(t, "oil,,10,,,holding 0,int16\na,,0.1,,,holding 100,int16\nb,,0.1,,,holding 200,int16\nc,,0.1,,,holding 300,int16\nd,,0.1,,,holding 400,int16")
		line.Await("every block", func(g *directtest.Got) bool { return g.Last("oil", "a", "b", "c", "d") == "0 0 0 0 0" })
	})
}
