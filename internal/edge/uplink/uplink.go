package uplink

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Farm is what the uplink needs of its edge.
type Farm interface {
	// Leader returns the ledger's leader, or "".
	Leader() string
	// Led reports whether this edge is in touch with a leader, which may be itself, that has a quorum.
	Led() bool
	// HearsLeader reports whether that has sent anything within the last beat.
	HearsLeader() bool
	// Stranded reports whether the farm has had no leader for a while, and this edge speaks for those in its reach.
	Stranded() bool
	// LongUnled reports whether this edge has had no leader for far longer than an election or a start takes.
	LongUnled() bool
	// SetUnrouted says whether it is failing to get through, so that the next edge tries too.
	SetUnrouted(bool)
	// Fellows lists the other edges that could lead, by name.
	Fellows() []string
	// Scout has a fellow call its Uplink.Scout.
	Scout(ctx context.Context, fellow string, round int) error
	// Brief has a fellow call its Uplink.Briefed.
	Brief(ctx context.Context, fellow string, b Briefing) (Readiness, error)
	// SetEager says whether elections should favour this edge.
	SetEager(bool)
	// HandOver offers a fellow the lead.
	HandOver(fellow string, evenIfSlow bool)
	// Read calls f with the ledger's state, which f must not keep.
	Read(f func(*state.State))
	// HasPending reports whether the farm shows an alert of which the ledger has not committed the start or the end.
	HasPending() bool
	// Pending returns all of those, or those that have changed since a cursor. One that is pending no longer is nil.
	Pending(cursor *state.NewsCursor) (alerts map[records.AlertID]*records.Alert, isAll bool)
	// AskKnows has another edge call its Uplink.Knows. One of an earlier release gives nil.
	AskKnows(ctx context.Context, edge string, offered []state.Notice) ([]bool, error)
	Commit(ctx context.Context, c state.Command) error
	// PullOn takes a span from its recorder, in at least some edition, with what has come after it up to some time.
	// The piece may be of only the start of a long span.
	PullOn(ctx context.Context, g sample.Group, span sample.Span, through sample.Time, edition uint64) (records.Piece, records.Mark, error)
	// PullCopies takes what it can of a span from the standbys of a turbine's kinds. Those pieces may only go as copies.
	PullCopies(ctx context.Context, turbine int, kinds sample.Kinds, span sample.Span) ([]records.Piece, []records.Mark)
	// Rate returns a group's declared samples a second.
	Rate(g sample.Group) float64
	// Inspect returns the state of the farm's machines and rules.
	Inspect(ctx context.Context) (records.Health, []records.RuleStatus)
	// Hearing counts the sensors that the edges in reach hear. It is far quicker than Inspect.
	Hearing() int
	// IsFarBehind reports, as quickly, whether the farm's health would have unread turbines.
	IsFarBehind() bool
	Probe(ctx context.Context, rule, turbine int) ([]records.Probe, error)
	// Reception returns what the farm has lately had from a turbine's gateways.
	Reception(ctx context.Context, turbine int) (*records.Reception, error)
	// Rehearse tries a rule on the farm's past.
	Rehearse(ctx context.Context, ask *records.Rehearsal) (*records.Rehearsed, error)
	// ObjectToReplacing says why an edge's disk is still needed, or is empty.
	ObjectToReplacing(ctx context.Context, edge string) string
	// BundlePart asks one of the farm's edges for a part of its support bundle.
	BundlePart(ctx context.Context, ask records.BundleAsk) (*records.BundlePart, error)
	// Readings returns the current values of some kinds, on the turbines that have any.
	Readings(ctx context.Context, kinds []sample.KindID) []records.Reading
}

// Dialer connects to one of headquarters' machines.
type Dialer func(ctx context.Context, addr string, opts satlink.Options) (satlink.Conn, error)

// Options configure an Uplink.
type Options struct {
	Self string
	// HQ has the machines of headquarters, and Standby where it may be restored.
	HQ, Standby []string
	Dial        Dialer
	Farm        Farm
	Log         *slog.Logger
	// MaxBits is satlink.Options.MaxBits.
	MaxBits float64
	Copies  Copies
	// Heard, if set, is given each configuration before the ledger has it. One for a farm with no leader has only the accounts.
	Heard func(*records.Config)
	// Accounts, if set, returns the latest that any edge in reach has heard.
	Accounts func(context.Context) (version int, access []byte)
	// Upgrades, if set, is lent each of the farm's connections until detach. hear must not block.
	Upgrades func(satlink.Conn) (hear func(*records.UpgradeDown), detach func())
	// Trends, if set, trades trends over a connection until ctx ends. It is given headquarters' messages.
	Trends func(ctx context.Context, conn satlink.Conn, received <-chan []byte)
}

// Uplink is safe for concurrent use.
type Uplink struct {
	Options
	changed chan struct{}
	turns   *satlink.Turns
	padding satlink.Padding
	spare   atomic.Pointer[spare]
	deputy  string // The fellow that this edge briefs when it leads.
	// atStandby says that headquarters last answered there.
	atStandby atomic.Bool

	mu          sync.Mutex
	session     *session
	lastContact sample.Time
	scoutedAt   time.Time // When headquarters last answered this edge's Scout.
	addr        string    // Of the last session's machine.
	briefed     Briefing
	briefedAt   time.Time
}

// New returns an uplink that does nothing until Run.
func New(opts Options) *Uplink {
	if opts.MaxBits > 0 { // Copies would go beyond that.
		opts.Copies = cmp.Or(opts.Copies, NoCopies)
	}
	opts.Copies = cmp.Or(opts.Copies, LateCopies)
	return &Uplink{Options: opts, changed: make(chan struct{}, 1), turns: satlink.NewTurns(opts.MaxBits)}
}

// Changed tells the uplink that the farm's alerts, cuts or shelves have changed.
func (u *Uplink) Changed() { chans.Signal(u.changed) }

// Link is the state of the link, as the edge that runs it knows it.
type Link struct {
	Up           bool
	Outdated     bool // Headquarters runs an earlier release.
	LastContact  sample.Time
	Bits         float64
	Each         []records.LinkHealth
	OpenCuts     int
	BacklogBytes int64
	Oldest       sample.Time
}

func (u *Uplink) connected(s *session) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.session = s
}

func (u *Uplink) disconnected(s *session) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lastContact, u.session = s.lastHeard(), nil
}

func (s *session) lastHeard() sample.Time { return sample.Now() - sample.Time(s.conn.Silence()) }

// HearsHeadquarters reports whether this edge has just had a packet over the link.
func (u *Uplink) HearsHeadquarters() bool {
	u.mu.Lock()
	s := u.session
	u.mu.Unlock()
	return s != nil && sample.Now()-s.lastHeard() < sample.Second
}

// Link reports on the link. It means something only on the ledger's leader, or on an edge that is connected for want of one.
func (u *Uplink) Link() Link {
	u.mu.Lock()
	s, link := u.session, Link{LastContact: u.lastContact}
	u.mu.Unlock()
	saved := func(sample.Group) sample.Spans { return nil }
	if s != nil {
		link.Up, link.LastContact, link.Bits, saved = true, s.lastHeard(), s.conn.Rate(), s.saved
		link.Outdated, link.Each = s.outdated.Load(), linksOf(s.conn)
	}
	cuts, groups := u.cuts()
	link.OpenCuts = len(cuts)
	link.BacklogBytes, link.Oldest = backlog(cuts, groups, u.Farm.Rate, saved)
	return link
}
