package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
)

func TestAnEdgeIsReplacedOnlyOnItsFarmsWord(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		register, f := &access.State{}, r.farm(1)
		replace := func() error { return r.any().MayReplace(r.Context(), 1, "e2", register, false) }
		isAsk := func(d *records.Down) bool { return d.Ask != nil }
		r.check(replace()) // The farm has never worked.

		f.dial(r.any())
		f.send(records.Up{Hello: &records.Hello{Release: 2}})
		r.refused(replace(), "can't be asked")
		for _, heard := range f.forget() {
			if isAsk(heard) {
				r.Error("release 0.2.0 was asked")
			}
		}
		today := records.Hello{Release: records.Release}
		f.connect(r.any(), today)
		r.refused(replace(), "can't be asked")

		f.connect(r.any(), today)
		result := make(chan error, 1)
		go func() { result <- replace() }()
		f.awaitDown("the question", isAsk)
		time.Sleep(3 * time.Second) // Its leader has died with it.
		f.connect(r.any(), today)
		f.post(records.Up{Answer: &records.Answer{N: f.awaitDown("the question again", isAsk).Ask.N}})
		r.check(<-result)

		r.check(f.pipe.Close())
		r.refused(replace(), "can't be asked")
		register.Revoke(trust.Identity{Role: trust.Edge, Farm: 1, Name: "e2"}, sample.Now())
		r.check(replace())
	})
}
