package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// withClocks runs an edge whose clock the story sets, among peers whose clocks are some milliseconds ahead.
func withClocks(t *testing.T, peers []sample.Time, story func(m *Mesh, host *memnet.Host, setAhead func(sample.Time))) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world, members := memnet.New(1), map[string]string{"self": "self"}
		for i := range peers {
			members[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		start := func(name string, ahead func() sample.Time) (*Mesh, *memnet.Host) {
			host := world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name})
			m := New(name, 1, host, slog.New(slog.DiscardHandler))
			m.clock.wall = func() sample.Time { return sample.Now() + ahead() }
			work.Go(func() { m.Run(ctx, func() map[string]string { return members }) })
			return m, host
		}
		for i, ahead := range peers {
			start(fmt.Sprint(i), func() sample.Time { return ahead * sample.Millisecond })
		}
		var own atomic.Int64
		m, host := start("self", func() sample.Time { return sample.Time(own.Load()) })
		time.Sleep(5 * time.Second)
		story(m, host, func(by sample.Time) { own.Store(int64(by)) })
	})
}

func isAbout(got, want sample.Time) bool { return max(got-want, want-got) <= sample.Time(2*Beat) }

func TestAnEdgeIsBehindOnlyIfMostAreAheadOfIt(t *testing.T) {
	for _, c := range []struct {
		peers []sample.Time
		want  sample.Time
	}{{nil, 0}, {[]sample.Time{4000}, 0}, {[]sample.Time{4000, 0}, 0}, {[]sample.Time{4000, 3000}, 3000}, {[]sample.Time{500, 500}, 0}, {[]sample.Time{-3000, -3000}, 0}} {
		withClocks(t, c.peers, func(m *Mesh, _ *memnet.Host, _ func(sample.Time)) {
			if !isAbout(m.Behind(), c.want*sample.Millisecond) || m.FarAhead() != 0 {
				t.Errorf("with peers %v ms ahead, it is %v s behind and %v s ahead", c.peers, m.Behind().Seconds(), m.FarAhead().Seconds())
			}
		})
	}
}

func TestAnEdgeIsBehindFromTheMomentThatItsClockIsSetBack(t *testing.T) {
	withClocks(t, []sample.Time{0, 0}, func(m *Mesh, _ *memnet.Host, setAhead func(sample.Time)) {
		setAhead(-sample.Hour)
		for range 30 {
			if !isAbout(m.Behind(), sample.Hour) {
				t.Fatalf("it is %v s behind", m.Behind().Seconds())
			}
			time.Sleep(Beat)
		}
	})
}

func TestAnEdgeIsAheadUntilTheMomentThatItsClockIsPutRight(t *testing.T) {
	withClocks(t, []sample.Time{0, 0}, func(m *Mesh, _ *memnet.Host, setAhead func(sample.Time)) {
		setAhead(sample.Minute)
		if time.Sleep(2 * time.Second); !isAbout(m.FarAhead(), sample.Minute) {
			t.Errorf("it is %v s ahead", m.FarAhead().Seconds())
		}
		if setAhead(0); !isAbout(m.FarAhead(), 0) {
			t.Errorf("once put right, it is %v s ahead", m.FarAhead().Seconds())
		}
	})
}

func TestStatusesThatHaveWaitedPutNoEdgeAhead(t *testing.T) {
	withClocks(t, []sample.Time{0, 0}, func(m *Mesh, host *memnet.Host, _ func(sample.Time)) {
		host.Pause(true)
		time.Sleep(20 * time.Second)
		host.Pause(false)
		for range 300 {
			if time.Sleep(Beat / 10); m.FarAhead() != 0 {
				t.Fatalf("it is %v s ahead", m.FarAhead().Seconds())
			}
		}
	})
}

func TestTheFarmsTimeDoesNotStepWithOneEdgesClock(t *testing.T) {
	withClocks(t, []sample.Time{0, 0}, func(m *Mesh, _ *memnet.Host, setAhead func(sample.Time)) {
		for _, ahead := range []sample.Time{60 * sample.Second, -60 * sample.Second, 0} {
			setAhead(ahead)
			for range 2 {
				if off := m.FarmTime() - sample.Now(); !isAbout(off, 0) {
					t.Errorf("with its clock %v s ahead, it is %v s ahead", ahead.Seconds(), off.Seconds())
				}
				time.Sleep(3 * time.Second)
			}
		}
	})
}

func TestTheTimeOfAFarmOfTwoIsTheEarlier(t *testing.T) {
	withClocks(t, []sample.Time{0}, func(m *Mesh, _ *memnet.Host, setAhead func(sample.Time)) {
		setAhead(60 * sample.Second)
		if off := m.FarmTime() - sample.Now(); !isAbout(off, 0) {
			t.Errorf("it is %v s ahead", off.Seconds())
		}
	})
}

func TestAClockIsFarOffFromTheMomentThatItIsSet(t *testing.T) {
	for by, want := range map[sample.Time]bool{30 * sample.Second: true, -30 * sample.Second: true, 3 * sample.Second: false} {
		withClocks(t, []sample.Time{0, 0}, func(m *Mesh, _ *memnet.Host, setAhead func(sample.Time)) {
			setAhead(by)
			for range 30 {
				if m.IsClockFarOff() != want {
					t.Fatalf("it misjudges a step of %v s", by.Seconds())
				}
				time.Sleep(Beat)
			}
			if setAhead(0); m.IsClockFarOff() {
				t.Error("it is still far off once it is put right")
			}
		})
	}
}
