package modbus

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// serial is a gateway that has one queue for all its connections. From some time on, it waits long for the register 1, and then refuses it.
type serial struct {
	Client
	from  time.Time
	waits time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

func (s *serial) Close() error { return nil }

func (s *serial) ReadRegisters(first, count uint16, _ modbus.RegType) ([]uint16, error) {
	takes, err := 10*time.Millisecond, error(nil)
	if first <= 1 && first+count > 1 && time.Now().After(s.from) {
		takes, err = s.waits, modbus.ErrGWTargetFailedToRespond
	}
	s.mu.Lock()
	takes += max(0, time.Until(s.freeAt))
	s.freeAt = time.Now().Add(takes)
	s.mu.Unlock()
	if time.Sleep(min(takes, answerPatience)); takes > answerPatience {
		return nil, modbus.ErrRequestTimedOut
	}
	return make([]uint16, count), err
}

func TestARegisterThatHoldsUpTheWholeDeviceIsNotFoundAgainAndAgain(t *testing.T) {
	for _, waits := range []time.Duration{time.Second, 2 * time.Second, 2900 * time.Millisecond, 4 * time.Second, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &serial{from: time.Now().Add(5500 * time.Millisecond), waits: waits}
			t.Cleanup(func() { time.Sleep(time.Minute) })
			var edges []*directtest.Line
			for range 2 {
				edges = append(edges, directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
					for ctx.Err() == nil {
						_ = PollOver(ctx, func() (Client, error) { return s, nil }, d.Sensors, line)
						time.Sleep(100 * time.Millisecond)
					}
					return ctx.Err()
				}, directtest.Device(header+"temp,,1,,6,holding 0,int16", "modbus://plc", "")))
				time.Sleep(3 * time.Millisecond)
			}
			time.Sleep(3 * time.Minute)
			edges[0].Look(func(g *directtest.Got) { clear(g.Readings) })
			const watched = 10 * time.Minute
			time.Sleep(watched)
			// Each edge asks for it every 30 s, and each wait may cost a slot more.
			want := int((watched - watched/(30*time.Second)*2*(waits+time.Second)).Seconds())
			edges[0].Look(func(g *directtest.Got) {
				for _, name := range []string{"temp 1", "temp 3", "temp 4", "temp 5", "temp 6"} {
					if got := len(g.Readings[name]); got < want {
						t.Errorf("with waits of %v, %s has %d samples, want %d or more", waits, name, got, want)
					}
				}
			})
		})
	}
}
