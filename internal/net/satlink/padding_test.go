package satlink

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestConnectionsShareTheirBudgetForPadding(t *testing.T) {
	dialOften := func(opts Options) (bytes int64) {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, standard(0), 1)
			for range 30 {
				b.connect(opts)
				time.Sleep(1400 * time.Millisecond)
				_ = b.farm.Close()
			}
			bytes = b.link.Stats().Up.Bytes
		})
		return bytes
	}
	spent := &Padding{}
	spent.charge("", time.Hour)
	padding := dialOften(Options{Padding: &Padding{}}) - dialOften(Options{Padding: spent})
	if t.Logf("%d bytes", padding); padding < 100_000 || padding > 180_000 {
		t.Errorf("30 connections in a minute padded with %d bytes", padding)
	}
}

// Such a sender can't keep up with a probe, so it never learns the rate.
func TestASenderThatIsShortOfTimePadsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSession(1, testKey(1), testKey(2), 600*time.Millisecond, []Path{{}})
		p := s.paths[0]
		p.sound()
		const nap = 200 * time.Millisecond
		for now := time.Duration(0); now < 2*time.Minute; now += nap {
			for out := []byte{}; out != nil; {
				out, _ = p.next(now, make([]byte, maxDatagram))
			}
			time.Sleep(nap)
			p.pacer.observe(now+nap, now, p.pacer.sent, &ack{arrival: now + nap/2, bytes: p.pacer.sent})
		}
		if t.Logf("%d bytes", p.pacer.sent); p.pacer.sent > 250_000 {
			t.Errorf("it sent %d bytes in two idle minutes", p.pacer.sent)
		}
	})
}
