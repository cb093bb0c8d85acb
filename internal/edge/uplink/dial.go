package uplink

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
)

const (
	// leaderEvery is how often an edge looks whether it leads.
	leaderEvery = 100 * time.Millisecond
	// A handshake costs the link tens of kilobytes, so the pause after a refusal doubles up to this.
	longestPause = 20 * time.Second
	// quietAfter is how long a machine may go unheard before the others are dialled. It
	// sends every 250 ms, so one lost packet is not enough.
	quietAfter = 600 * time.Millisecond
	// handicap delays the dialling of the machine whose connection has just ended. It may
	// answer first, and refuse again.
	handicap = 300 * time.Millisecond
)

// line is a connection, and the address that it was dialled at.
type line struct {
	satlink.Conn
	addr string
}

// Run keeps a connection whenever this edge leads, until ctx ends.
func (u *Uplink) Run(ctx context.Context) {
	refused := leaderEvery
	var last string // The machine of the last connection.
	for failing := false; ; {
		wait := chans.UntilNext(leaderEvery)
		if u.Farm.Leader() == u.Self {
			began := time.Now()
			next, err := u.dial(ctx, u.HQ, last)
			for next != nil {
				failing, last = false, next.addr
				next, err = u.hold(ctx, next)
			}
			if errors.Is(err, satlink.ErrSilent) || errors.Is(err, errDeposed) || time.Since(began) > 10*time.Second {
				refused = leaderEvery
			} else {
				wait, refused = refused, min(2*refused, longestPause)
			}
			if !failing && ctx.Err() == nil {
				u.Log.Warn("no connection to headquarters", "error", err)
			}
			failing = true
		}
		if u.Farm.Stranded() && u.hasNews() && u.carryNews(ctx) != nil {
			wait = messengerPause
		}
		if !chans.Sleep(ctx, wait) {
			return
		}
	}
}

// hold serves a connection until it ends, and returns why, or the one that replaces it.
func (u *Uplink) hold(ctx context.Context, current *line) (next *line, err error) {
	u.Log.Info("connected to headquarters", "machine", current.Peer().Name)
	held, end := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if next = u.relief(held, current); next != nil {
			end()
		}
	})
	err = u.serve(held, current.Conn)
	end()
	if watcher.Wait(); next == nil {
		return nil, err
	}
	u.Log.Warn("a headquarters machine has fallen silent, and another answers", "silent", current.Peer().Name)
	return next, nil
}

// relief returns a connection to another machine that answers while the current one's
// does not, or nil when ctx ends. The current connection is kept until then, so silence
// that is the link's own doing costs only a handshake.
func (u *Uplink) relief(ctx context.Context, current *line) *line {
	others := slices.DeleteFunc(slices.Clone(u.HQ), func(addr string) bool { return addr == current.addr })
	for wait := quietAfter; len(others) > 0 && chans.Sleep(ctx, wait); {
		if wait = quietAfter - current.Silence(); wait > 0 {
			continue
		}
		if next, _ := u.dial(ctx, others, ""); next != nil {
			if current.Silence() >= quietAfter && u.Farm.Leader() == u.Self {
				return next
			}
			_ = next.Close()
		}
		wait = quietAfter
	}
	return nil
}

// dial tries machines all at once, since any of them may be down, and returns the first to answer.
func (u *Uplink) dial(ctx context.Context, addrs []string, last string) (first *line, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, errs := make([]satlink.Conn, len(addrs)), make([]error, len(addrs))
	var work sync.WaitGroup
	for i, addr := range addrs {
		work.Go(func() {
			if addr == last && len(addrs) > 1 {
				time.Sleep(handicap)
			}
			if conns[i], errs[i] = u.Dial(ctx, addr); errs[i] == nil {
				cancel()
			}
		})
	}
	work.Wait()
	for i, conn := range conns {
		switch {
		case errs[i] != nil:
		case first == nil:
			first = &line{conn, addrs[i]}
		default:
			_ = conn.Close()
		}
	}
	if first == nil {
		return nil, errors.Join(append(errs, errors.New("no machine answered"))...)
	}
	return first, nil
}
