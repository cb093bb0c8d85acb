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
	// A connection costs the link tens of kilobytes, so the pause after one that soon ends doubles up to
	// longestPause. That leaves a record time to meet its deadline. A refusal needs a person, and can wait longer.
	longestPause, refusedPause = 4 * time.Second, 20 * time.Second
	// A connection that has lasted this long has not been turned away.
	lasting = 10 * time.Second
	// quietAfter is how long a machine may go unheard before the others are dialled. It
	// sends every 250 ms, so one lost packet is not enough.
	quietAfter = 600 * time.Millisecond
	// On a slow link, another machine's answer itself keeps the current one from being heard. What that
	// has sent meanwhile comes within behindAnswer.
	behindAnswer = 60 * time.Millisecond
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
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { u.watchRoute(ctx) })
	watcher.Go(func() { u.keepSpare(ctx) })

	var (
		pause   backoff
		last    string // The machine of the last connection.
		failing bool
	)
	warn := func(err error) {
		if !failing && ctx.Err() == nil {
			u.Log.Warn("no connection to headquarters", "error", err)
		}
		failing = true
	}
	for {
		u.standIn(ctx)
		wait := chans.UntilNext(leaderEvery)
		if next, from := u.connect(ctx, last, warn); next != nil {
			began := time.Now()
			var err error
			for next != nil {
				failing, last = false, next.addr
				next, err = u.hold(ctx, next, &from)
			}
			warn(err)
			if errors.Is(err, satlink.ErrSilent) || errors.Is(err, errDeposed) || time.Since(began) > lasting {
				pause = 0
			} else {
				wait = pause.after(err)
			}
		}
		if u.carryNews(ctx, &last) != nil {
			wait = messengerPause
		}
		if !chans.Sleep(ctx, wait) {
			return
		}
	}
}

// connect returns a connection if this edge leads, and where its session may begin.
func (u *Uplink) connect(ctx context.Context, last string, warn func(error)) (*line, Briefing) {
	if !u.leads() {
		return nil, Briefing{}
	}
	if from, age := u.lastBriefing(); age < deputyFor {
		if next := u.takeSpare(quietAfter); next != nil {
			return next, from
		}
	}
	return u.dialSites(ctx, last, u.leads, warn), Briefing{}
}

func (u *Uplink) leads() bool { return u.Farm.Leader() == u.Self }

// backoff is the last pause in a row of failures.
type backoff time.Duration

// after returns the pause after another failure.
func (b *backoff) after(err error) time.Duration {
	longest := longestPause
	if errors.Is(err, satlink.ErrRefused) {
		longest = refusedPause
	}
	*b = backoff(min(max(2*time.Duration(*b), leaderEvery), longest))
	return time.Duration(*b)
}

// hold serves a connection until it ends, and returns why, or the one that replaces it. It brings from up to date.
func (u *Uplink) hold(ctx context.Context, current *line, from *Briefing) (next *line, err error) {
	u.Log.Info("connected to headquarters", "machine", current.Peer().Name)
	u.mu.Lock()
	u.addr = current.addr
	u.mu.Unlock()
	held, end := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if next = u.relief(held, current); next != nil {
			end()
		}
	})
	err = u.serve(held, current.Conn, from)
	end()
	if watcher.Wait(); next == nil {
		if ctx.Err() == nil && u.leads() && u.Farm.Led() { // Its machine may have sent the farm to the others.
			next = u.takeSpare(justHeard)
		}
		return next, err
	}
	u.Log.Warn("a headquarters machine has fallen silent, and another answers", "silent", current.Peer().Name)
	return next, nil
}

// relief returns a connection to another machine that answers while the current one's
// does not, or nil when ctx ends. The current connection is kept until then, so silence
// that is the link's own doing costs only a handshake.
func (u *Uplink) relief(ctx context.Context, current *line) *line {
	others := u.siteWithout(current.addr)
	needed := func() bool { return current.Silence() >= quietAfter && u.leads() }
	for wait := quietAfter; len(others) > 0 && chans.Sleep(ctx, wait); {
		if wait = quietAfter - current.Silence(); wait > 0 {
			continue
		}
		if needed() {
			if next := u.takeSpare(justHeard); next != nil {
				return next
			}
		}
		if next := u.dial(ctx, others, "", needed, func(error) {}); next != nil {
			if chans.Sleep(ctx, behindAnswer); needed() {
				return next
			}
			_ = next.Close()
		}
		wait = quietAfter
	}
	return nil
}

// dial tries machines all at once, since any of them may be down, and returns the first to answer.
// It returns nil when a connection is no longer needed. It calls warn once they have all failed.
func (u *Uplink) dial(ctx context.Context, addrs []string, last string, needed func() bool, warn func(error)) (first *line) {
	if !needed() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		work  sync.WaitGroup
		mu    sync.Mutex
		conns = make([]satlink.Conn, len(addrs))
		errs  = make([]error, len(addrs))
	)
	for i, addr := range addrs {
		work.Go(func() {
			defer cancel()
			if addr == last && len(addrs) > 1 && !chans.Sleep(ctx, handicap) {
				return
			}
			conns[i] = u.insist(ctx, addr, needed, func(err error) {
				mu.Lock()
				defer mu.Unlock()
				if errs[i] = err; !slices.Contains(errs, nil) {
					warn(errors.Join(errs...))
				}
			})
		})
	}
	work.Wait()
	for i, conn := range conns {
		switch {
		case conn == nil:
		case first == nil && needed():
			first = &line{conn, addrs[i]}
		default:
			_ = conn.Close()
		}
	}
	return first
}

// insist dials one machine until it answers, or is no longer needed. The hellos' turns keep that within
// any link's means, and a dial that finds no route sends nothing. So only a refusal earns a longer pause.
func (u *Uplink) insist(ctx context.Context, addr string, needed func() bool, failed func(error)) satlink.Conn {
	var pause backoff
	for needed() {
		conn, err := u.Dial(ctx, addr, satlink.Options{MaxBits: u.MaxBits, Turns: u.turns, Padding: &u.padding})
		if err == nil {
			return conn
		}
		if ctx.Err() != nil {
			break
		}
		failed(err)
		if !errors.Is(err, satlink.ErrRefused) {
			pause = 0
		}
		if !chans.Sleep(ctx, pause.after(err)) {
			break
		}
	}
	return nil
}
