package uplink

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
)

// Headquarters is at one of two sites: its own, or the standby one at which it has been restored.

// elsewhereEvery is how often a farm with no connection tries a machine of the other site. More would delay its return from an outage.
const elsewhereEvery = 5 * time.Second

// sites returns the machines of the site that answered last, and those of the other.
func (u *Uplink) sites() (usual, other []string) {
	if u.atStandby.Load() && len(u.Standby) > 0 {
		return u.Standby, u.HQ
	}
	return u.HQ, u.Standby
}

// siteWithout lists the machines of the site that answered last, but for one.
func (u *Uplink) siteWithout(addr string) []string {
	usual, _ := u.sites()
	return slices.DeleteFunc(slices.Clone(usual), func(other string) bool { return other == addr })
}

// dialSites is dial for both sites.
func (u *Uplink) dialSites(ctx context.Context, last string, needed func() bool, warn func(error)) *line {
	usual, other := u.sites()
	if len(other) == 0 || !needed() {
		return u.dial(ctx, usual, last, needed, warn)
	}
	ctx, cancel := context.WithCancel(ctx)
	found := make(chan *line)
	go func() {
		l := u.lookElsewhere(ctx, other)
		cancel()
		found <- l
	}()
	first := u.dial(ctx, usual, last, needed, warn)
	cancel()
	switch elsewhere := <-found; {
	case elsewhere == nil:
	case first == nil && needed():
		u.atStandby.Store(slices.Contains(u.Standby, elsewhere.addr))
		return elsewhere
	default:
		_ = elsewhere.Close()
	}
	return first
}

// lookElsewhere tries machines in turn, until one answers or ctx ends.
func (u *Uplink) lookElsewhere(ctx context.Context, addrs []string) *line {
	for round := 0; chans.Sleep(ctx, elsewhereEvery); round++ {
		addr := addrs[round%len(addrs)]
		if conn, err := u.Dial(ctx, addr, satlink.Options{MaxBits: u.MaxBits, Turns: u.turns, Padding: &u.padding}); err == nil {
			return &line{conn, addr}
		}
	}
	return nil
}
