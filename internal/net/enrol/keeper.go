package enrol

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
)

const (
	followEvery = 250 * time.Millisecond
	checkEvery  = 10 * time.Second
	// askEvery spaces the questions while the link is up, and the tries at a renewal that fails.
	askEvery = 10 * time.Minute
)

// Keeper renews one machine's certificate, and keeps its revocations and its list of fellows current.
type Keeper struct {
	Creds *trust.Credentials
	Data  string
	HQ    []string // Headquarters' listen addresses.
	// Config returns the configuration in force, or nil.
	Config func() *records.Config
	// Members returns the addresses of the machine's group, by name.
	Members func() map[string]string
	// LinkUp is nil at headquarters.
	LinkUp func(context.Context) bool
	// Leader names the farm's leader. It is set with LinkUp.
	Leader func() string
	Log    *slog.Logger
}

// Run returns when ctx has ended, and its goroutines too.
func (k Keeper) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	client, news := NewClient(k.Creds, k.HQ...), make(chan []trust.Revocation)
	work.Go(func() { k.renew(ctx, client) })
	isEdge, hasJoined := k.LinkUp != nil, !isHandMade(k.Creds)
	// Edges that were set up by hand may begin their ledger again, since headquarters tells them of their past.
	if hasJoined || !isEdge {
		work.Go(func() { k.remember(ctx) })
	}
	if hasJoined && isEdge {
		work.Go(func() { k.ask(ctx, client, news) })
	}
	ticks := chans.Every(ctx, followEvery)
	for version := 0; ; {
		select {
		case <-ctx.Done():
			return
		case list := <-news:
			k.learn(list)
		case <-ticks:
			if config := k.Config(); config != nil && config.Version != version {
				version = config.Version
				if state, err := access.Decode(config.Access); err != nil {
					k.Log.Error("could not read the revocations", "error", err)
				} else {
					k.follow(state)
				}
			}
		}
	}
}

func (k Keeper) follow(state *access.State) {
	k.learn(state.Revoked)
	if err := state.DropRevokedSetup(vfs.Default, k.Data); err != nil {
		k.Log.Error("could not check or delete the set-up token", "error", err)
	}
}

func (k Keeper) learn(list []trust.Revocation) {
	if !k.Creds.Revoke(list...) {
		return
	}
	k.Log.Info("more certificates are revoked", "in_all", len(k.Creds.Revocations()))
	if err := k.Creds.SaveRevocations(k.Data); err != nil {
		k.Log.Error("could not save the revocations", "error", err)
	}
}

// remember saves the group for Recall, once there is one.
func (k Keeper) remember(ctx context.Context) {
	var saved map[string]string
	for pause := followEvery; chans.Sleep(ctx, pause); {
		if members := k.Members(); len(members) > 0 && !maps.Equal(members, saved) {
			if err := saveFellows(k.Data, members); err != nil {
				k.Log.Error("could not save the list of fellow machines", "error", err)
				pause = checkEvery
			} else {
				saved, pause = members, followEvery
			}
		}
	}
}

// ask fetches revocations past the farm's leader. They also come with the rules, but only
// the leader has the link, and headquarters tells a revoked leader nothing. That one may hand the lead over.
// It asks at once, since the machine may have been revoked while it was off.
func (k Keeper) ask(ctx context.Context, client *Client, news chan<- []trust.Revocation) {
	for asked, leader := (time.Time{}), ""; ctx.Err() == nil; chans.Sleep(ctx, checkEvery) {
		look, cancel := context.WithTimeout(ctx, checkEvery/2)
		up := k.LinkUp(look)
		if cancel(); up && leader == k.Leader() && time.Since(asked) < askEvery {
			continue
		}
		asked = time.Now()
		under := k.Leader()
		if revoked, err := client.Revocations(ctx, k.Creds.Identity()); err == nil { // The uplink reports a link that is down.
			leader = under
			select {
			case news <- revoked:
			case <-ctx.Done():
			}
		}
	}
}

// renew also replaces a certificate that has not begun. One that is signed under a wrong clock may not for years.
func (k Keeper) renew(ctx context.Context, client *Client) {
	for pause := time.Second; chans.Sleep(ctx, pause); {
		leaf := k.Creds.Certificate().Leaf
		if time.Until(leaf.NotAfter) > renewWithin && time.Since(leaf.NotBefore) >= 0 {
			pause = time.Second // The clock may be set at any moment.
			continue
		}
		pause = min(2*pause, askEvery)
		// It is saved first: a certificate that is only in memory would hide a failing disk.
		next, err := client.Renew(ctx)
		if err == nil {
			err = next.Save(k.Data)
		}
		if err == nil {
			err = k.Creds.Renew(next.Certificate().Leaf, next.Certificate().PrivateKey)
		}
		if err == nil {
			k.Log.Info("renewed this machine's certificate", "ends", next.Certificate().Leaf.NotAfter)
		} else if ctx.Err() == nil {
			k.Log.Warn("could not renew this machine's certificate", "ends", leaf.NotAfter, "error", err)
		}
	}
}
