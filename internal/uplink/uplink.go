// Package uplink is the farm's end of the link to headquarters. The ledger's leader
// runs it: alerts first, then the ends of pictures that are on time, then the rest,
// shortest picture first.
//
// It keeps nothing that matters. A new connection, from this edge or a new leader,
// learns from the ledger what is wanted and from headquarters what it has, and sends
// only the difference.
package uplink

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/chans"
	"github.com/windsnap/windsnap/internal/farm"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/transport"
)

// Farm is what the uplink needs of its edge.
type Farm interface {
	// Leader returns the ledger's leader, or "".
	Leader() string
	// Read calls f with the ledger's state, which f must not keep.
	Read(f func(*farm.State))
	Commit(ctx context.Context, c farm.Command) error
	Pull(ctx context.Context, g sample.Group, span sample.Span) (report.Piece, error)
	// Rate returns a group's declared samples a second.
	Rate(g sample.Group) float64
	// Inspect returns the state of the farm's machines and rules.
	Inspect(ctx context.Context) (report.Health, []report.RuleStatus)
	Probe(ctx context.Context, rule, turbine int) ([]report.Probe, error)
	// Readings returns the current values of some kinds, on the turbines that have any.
	Readings(ctx context.Context, kinds []sample.KindID) []report.Reading
}

// Dialer connects to one of headquarters' machines.
type Dialer func(ctx context.Context, addr string) (transport.Conn, error)

// Options configure an Uplink.
type Options struct {
	Self string
	HQ   []string
	Dial Dialer
	Farm Farm
	Log  *slog.Logger
}

// Uplink is safe for concurrent use.
type Uplink struct {
	Options
	changed chan struct{}

	mu          sync.Mutex
	session     *session
	lastContact sample.Time
}

// New returns an uplink that does nothing until Run.
func New(opts Options) *Uplink { return &Uplink{Options: opts, changed: make(chan struct{}, 1)} }

// Changed tells the uplink that the ledger's alerts, cuts or shelves have changed.
func (u *Uplink) Changed() { chans.Signal(u.changed) }

// Run keeps a connection whenever this edge leads, until ctx ends.
func (u *Uplink) Run(ctx context.Context) {
	const soon, atMost = 100 * time.Millisecond, 20 * time.Second
	refused := soon // A handshake costs the link tens of kilobytes, so refusals are spaced out.
	var last string // The machine of the last connection.
	for failing := false; ; {
		wait := soon
		if u.Farm.Leader() == u.Self {
			began := time.Now()
			conn, addr, err := u.dial(ctx, last)
			if err == nil {
				last = addr
				u.Log.Info("connected to headquarters", "machine", conn.Peer().Name)
				failing, err = false, u.serve(ctx, conn)
			}
			if errors.Is(err, transport.ErrSilent) || errors.Is(err, errDeposed) || time.Since(began) > 10*time.Second {
				refused = soon
			} else {
				wait, refused = refused, min(2*refused, atMost)
			}
			if !failing && ctx.Err() == nil {
				u.Log.Warn("no connection to headquarters", "error", err)
			}
			failing = true
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

// dial tries all of headquarters' machines at once, since any of them may be down. The
// one whose connection has just ended starts late: it may answer first, and refuse again.
func (u *Uplink) dial(ctx context.Context, last string) (first transport.Conn, at string, err error) {
	const handicap = 300 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, errs := make([]transport.Conn, len(u.HQ)), make([]error, len(u.HQ))
	var work sync.WaitGroup
	for i, addr := range u.HQ {
		work.Go(func() {
			if addr == last && len(u.HQ) > 1 {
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
			first, at = conn, u.HQ[i]
		default:
			_ = conn.Close()
		}
	}
	if first == nil {
		return nil, "", errors.Join(append(errs, errors.New("no machine answered"))...)
	}
	return first, at, nil
}

// Link is the state of the link, as the edge that runs it knows it.
type Link struct {
	Up           bool
	LastContact  sample.Time
	Bits         float64
	OpenCuts     int
	BacklogBytes int64
	Oldest       sample.Time
}

// Link reports on the link. It means something only on the ledger's leader.
func (u *Uplink) Link() Link {
	u.mu.Lock()
	s, link := u.session, Link{LastContact: u.lastContact}
	u.mu.Unlock()
	saved := func(sample.Group) sample.Spans { return nil }
	if s != nil {
		link.Up, link.Bits, saved = true, s.conn.Rate(), s.saved
	}
	cuts, groups := u.cuts()
	link.OpenCuts = len(cuts)
	link.BacklogBytes, link.Oldest = backlog(cuts, groups, u.Farm.Rate, saved)
	return link
}
