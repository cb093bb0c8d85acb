package mesh

import (
	"bytes"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func TestAMessageThatIsKeptStaysAsItCameAndKeepsNoOther(t *testing.T) {
	for _, to := range []string{"a", "b"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var work sync.WaitGroup
			var kept [][]byte
			var dropped []weak.Pointer[byte]
			world := memnet.New(1)
			start := func(name string) *Mesh {
				m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
				m.Handle(KeepCopy, func(_ string, body []byte) { dropped = append(dropped, weak.Make(&body[0])) })
				m.Handle(SourcePush, func(_ string, body []byte) { kept = append(kept, body) })
				work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
				return m
			}
			a, _ := start("a"), start("b")
			const frames = 10
			for n := range byte(frames) {
				time.Sleep(time.Second)
				a.Send(to, KeepCopy, OnBeat, func(dst []byte) []byte { return append(dst, make([]byte, 100<<10)...) })
				a.Send(to, SourcePush, Now, func(dst []byte) []byte { return append(dst, bytes.Repeat([]byte{n}, 100)...) })
			}
			time.Sleep(time.Second)
			cancel()
			work.Wait()
			if runtime.GC(); len(kept) != frames || len(dropped) != frames {
				t.Fatalf("%s has got %d and %d messages", to, len(kept), len(dropped))
			}
			for n, body := range kept {
				if !bytes.Equal(body, bytes.Repeat([]byte{byte(n)}, 100)) || dropped[n].Value() != nil {
					t.Errorf("%s has %v of frame %d, and the rest of it: %t", to, body[:4], n, dropped[n].Value() != nil)
				}
			}
		})
	}
}
