package modbus

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// faulty is a device that takes 10 ms over a request. While it is broken, it refuses those that have some registers.
type faulty struct {
	Client
	first, last uint16
	refusal     error
	refusesIn   time.Duration
	isBroken    atomic.Bool
	isTaken     atomic.Bool // Its only connection is, where a test gives it just one.
	requests    atomic.Int32
}

func (f *faulty) Close() error {
	f.isTaken.Store(false)
	return nil
}

func (f *faulty) ReadRegisters(first, count uint16, _ modbus.RegType) ([]uint16, error) {
	f.requests.Add(1)
	time.Sleep(10 * time.Millisecond)
	if !f.isBroken.Load() || first > f.last || first+count <= f.first {
		return make([]uint16, count), nil
	}
	if errors.Is(f.refusal, modbus.ErrRequestTimedOut) {
		time.Sleep(answerPatience)
	}
	time.Sleep(f.refusesIn)
	return nil, f.refusal
}

func (f *faulty) connect(t *testing.T, rows string) *directtest.Line {
	t.Cleanup(func() { time.Sleep(2 * answerPatience) }) // For a probe that is under way.
	return directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
		return PollOver(ctx, func() (Client, error) { return f, nil }, d.Sensors, line)
	}, directtest.Device(header+rows, "modbus://plc", ""))
}

// watch calls a function with what comes in the 10 s after a wait.
func (f *faulty) watch(line *directtest.Line, wait time.Duration, check func(*directtest.Got)) {
	time.Sleep(wait)
	line.Look(func(g *directtest.Got) { clear(g.Readings); g.Lacks = nil })
	f.requests.Store(0)
	time.Sleep(10 * time.Second)
	line.Look(check)
}

func TestARegisterCostsOnlyItselfAndOnlyWhileItIsRefused(t *testing.T) {
	for _, refusal := range []error{
		modbus.ErrIllegalDataAddress, modbus.ErrServerDeviceFailure, modbus.ErrGWPathUnavailable, modbus.ErrGWTargetFailedToRespond,
		modbus.ErrRequestTimedOut, errors.New("unknown exception code (7)"),
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &faulty{first: 1, last: 1, refusal: refusal}
			f.isBroken.Store(true)
			line := f.connect(t, "oil,,10,,,holding 0,int16\nice,,10,,,holding 1,int16\nwind,,10,,,holding 2,int16\npower,,10,,,holding 100,int16")
			f.watch(line, 20*time.Second+95*time.Millisecond, func(g *directtest.Got) {
				sound := len(g.Readings["oil"]) + len(g.Readings["wind"]) + len(g.Readings["power"])
				if sound != 300 || g.Lacks != nil || !strings.HasPrefix(g.Warnings, "The device does not give ice (holding 1: ") {
					t.Errorf("%v: %d of 300 samples, %v, %v and %q", refusal, sound, g.Lacks, g.Err, g.Warnings)
				}
			})
			f.isBroken.Store(false)
			f.watch(line, 40*time.Second, func(g *directtest.Got) {
				if len(g.Readings["ice"]) != 100 || f.requests.Load() != 200 || g.Warnings != "" {
					t.Errorf("after %v: %d of 100 samples, %d requests and %q", refusal, len(g.Readings["ice"]), f.requests.Load(), g.Warnings)
				}
			})
		})
	}
}

func TestABlockIsJoinedAgainAfterAPassingRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &faulty{last: 59, refusal: modbus.ErrIllegalDataAddress}
		line := f.connect(t, "temp,,10,,60,holding 0,int16")
		for _, isBroken := range []bool{true, false} {
			time.Sleep(3025 * time.Millisecond)
			f.isBroken.Store(isBroken)
		}
		f.watch(line, 4*time.Second, func(g *directtest.Got) {
			if len(g.Readings["temp 60"]) != 100 || f.requests.Load() != 100 {
				t.Errorf("%d of 100 samples, in %d requests", len(g.Readings["temp 60"]), f.requests.Load())
			}
		})
	})
}

func TestASlowSensorIsAskedForAgainInItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &faulty{refusal: modbus.ErrServerDeviceBusy}
		f.isBroken.Store(true)
		line := f.connect(t, "energy,,0.01,,,holding 0,int16")
		time.Sleep(time.Second / 2)
		f.isBroken.Store(false)
		f.watch(line, 0, func(g *directtest.Got) {
			if len(g.Readings["energy"]) != 1 {
				t.Errorf("its slot has %v", g.Readings)
			}
		})
	})
}

func TestSlowRegistersAreReadBetweenTheFastOnes(t *testing.T) {
	for hz, count := range map[float64]int{0.1: 200, 1: 50} {
		synctest.Test(t, func(t *testing.T) {
			f, scattered := new(faulty), make([]string, count)
			for i := range scattered {
				scattered[i] = fmt.Sprint("holding ", 10+2*i)
			}
			line := f.connect(t, fmt.Sprintf("oil,,10,,,holding 0,int16\ncounter,,%v,,%d,%s,int16", hz, count, strings.Join(scattered, ";")))
			f.watch(line, 9950*time.Millisecond, func(g *directtest.Got) {
				if fast, slow := len(g.Readings["oil"]), len(g.Readings[fmt.Sprint("counter ", count)]); fast != 100 || slow != int(10*hz) || g.Lacks != nil {
					t.Errorf("beside %v Hz: %d fast samples and %d slow ones, and %v", hz, fast, slow, g.Lacks)
				}
			})
		})
	}
}

func TestASilentDeviceIsReadAsSoonAsItAnswersThoughItServesNoOtherConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, unserved := &faulty{last: 200, refusal: modbus.ErrRequestTimedOut}, &faulty{last: 200, refusal: modbus.ErrRequestTimedOut}
		f.isBroken.Store(true)
		unserved.isBroken.Store(true)
		dial := func() (Client, error) {
			if f.isTaken.Swap(true) {
				return unserved, nil
			}
			return f, nil
		}
		t.Cleanup(func() { time.Sleep(2 * answerPatience) })
		line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			return PollOver(ctx, dial, d.Sensors, line)
		}, directtest.Device(header+"temp,,10,,8,holding 0,int16\npower,,10,,,holding 100,int16", "modbus://plc", ""))
		time.Sleep(14 * time.Second)
		f.isBroken.Store(false)
		f.watch(line, 4050*time.Millisecond, func(g *directtest.Got) {
			if count := len(g.Readings["temp 1"]) + len(g.Readings["temp 8"]) + len(g.Readings["power"]); count != 300 {
				t.Errorf("%d of 300 samples, and %v", count, g.Err)
			}
		})
	})
}

func TestALongBlockIsReadAgainSoonAfterOneRegisterBeginsToKeepItWaiting(t *testing.T) {
	for _, bad := range []uint16{0, 30, 59} {
		for _, f := range []*faulty{{refusal: modbus.ErrRequestTimedOut}, {refusal: modbus.ErrGWTargetFailedToRespond, refusesIn: 2 * time.Second}} {
			synctest.Test(t, func(t *testing.T) {
				f.first, f.last = bad, bad
				f.isBroken.Store(true)
				line := f.connect(t, "temp,,1,,60,holding 0,int16")
				f.watch(line, 7500*time.Millisecond, func(g *directtest.Got) {
					sound := 0
					for _, readings := range g.Readings {
						sound += len(readings)
					}
					if sound != 590 || f.requests.Load() > 70 {
						t.Errorf("%v at %d: %d of 590 samples, in %d requests, and %v", f.refusal, bad, sound, f.requests.Load(), g.Err)
					}
				})
				f.isBroken.Store(false)
				f.watch(line, 40*time.Second, func(g *directtest.Got) {
					if len(g.Readings) != 60 || f.requests.Load() != 10 {
						t.Errorf("after %v at %d: %d sensors, in %d requests", f.refusal, bad, len(g.Readings), f.requests.Load())
					}
				})
			})
		}
	}
}

func TestARunOfMuteRegistersHoldsUpItsNeighboursAsOneDoes(t *testing.T) {
	for _, first := range []uint16{0, 15, 40} {
		synctest.Test(t, func(t *testing.T) {
			f := &faulty{first: first, last: first + 19, refusal: modbus.ErrRequestTimedOut}
			f.isBroken.Store(true)
			f.watch(f.connect(t, "temp,,1,,60,holding 0,int16"), 7500*time.Millisecond, func(g *directtest.Got) {
				sound := 0
				for _, readings := range g.Readings {
					sound += len(readings)
				}
				if sound != 400 {
					t.Errorf("from %d on: %d of 400 samples", first, sound)
				}
			})
		})
	}
}
