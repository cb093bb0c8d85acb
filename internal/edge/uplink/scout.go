package uplink

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Only the leader holds the link, and it may be the only edge that can't reach headquarters. So a leader without
// a connection has its fellows try, one at a time, and gives the lead to one that headquarters has answered.
// An outage of the link itself moves nothing.

const (
	// scoutAfter is how long a leader is without a connection before each fellow's try.
	scoutAfter = 2 * time.Second
	// lastChance lets the leader dial every machine once more, in case the link has only just returned.
	lastChance = 3 * time.Second
	// takeOverWithin is ample for a fellow to be handed the lead, and to connect.
	takeOverWithin = 10 * time.Second
)

var errNoAddress = errors.New("it has no address for headquarters")

// watchRoute hands over the lead whenever that would give the farm its link, until ctx ends.
func (u *Uplink) watchRoute(ctx context.Context) {
	for tries, triesBefore := 0, 0; chans.Sleep(ctx, chans.UntilNext(leaderEvery)); {
		if !u.staysCutOff(ctx, scoutAfter) {
			triesBefore = tries
			continue
		}
		fellows := u.Farm.Fellows()
		if len(fellows) == 0 {
			continue
		}
		fellow, round := fellows[tries%len(fellows)], tries/len(fellows)
		tries++
		if u.Farm.Scout(ctx, fellow, round) == nil && u.staysCutOff(ctx, lastChance) {
			u.Log.Warn("handing over the lead, as this machine can't reach headquarters and another can", "to", fellow)
			u.Farm.HandOver(fellow, tries-triesBefore > len(fellows))
		}
	}
}

// staysCutOff reports whether this edge leads without a connection for some time. It returns as soon as that is not so.
func (u *Uplink) staysCutOff(ctx context.Context, length time.Duration) bool {
	for end := time.Now().Add(length); u.leads() && !u.hasSession(); {
		if !time.Now().Before(end) {
			return true
		}
		if !chans.Sleep(ctx, chans.UntilNext(leaderEvery)) {
			break
		}
	}
	return false
}

func (u *Uplink) hasSession() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.session != nil
}

// Scout returns nil if a machine of headquarters takes a message from this edge. It replaces no connection.
// Each round tries the next of this edge's own addresses, which need not be the leader's.
func (u *Uplink) Scout(ctx context.Context, round int) error {
	addrs := slices.Concat(u.sites())
	if len(addrs) == 0 {
		return errNoAddress
	}
	conn, err := u.Dial(ctx, addrs[uint(round)%uint(len(addrs))], satlink.Options{MaxBits: u.MaxBits, Scout: true})
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.Send(records.Pack(records.Up{N: 1, Hello: &records.Hello{Messenger: true}}), satlink.Urgent, 0); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lastChance)
	defer cancel()
	if _, err = conn.Receive(ctx); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.scoutedAt = time.Now()
	return nil
}

// hasJustScouted reports whether this edge would lead now because it has found the route.
func (u *Uplink) hasJustScouted() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Since(u.scoutedAt) < lastChance+takeOverWithin
}
