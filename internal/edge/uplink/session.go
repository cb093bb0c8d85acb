package uplink

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// maxUnsaved bounds the messages that wait for headquarters' acknowledgement.
	maxUnsaved = 20_000
	// ackPatience ends a connection on which headquarters answers but saves nothing. It counts
	// statuses, but for those since which a message has been crossing.
	ackPatience = 60
	// shortLists is how many alerts a Hello names itself: about a packet of them.
	shortLists = 100
)

var (
	errDeposed = errors.New("another edge machine leads now")
	errStuck   = errors.New("headquarters acknowledges nothing")
	errSkills  = errors.New("this machine of headquarters runs an earlier release than the last")
)

// session is one connection.
type session struct {
	*Uplink
	conn  satlink.Conn
	work  *errgroup.Group
	pump  chan struct{}
	learn chan struct{}
	// outdated says that headquarters runs an earlier release. It gets no pieces.
	outdated atomic.Bool
	notes    chan struct{}
	isDetour bool // For Up.Detour.
	// isSuccessor says that it has the link's rate from the session before.
	isSuccessor bool
	trends      chan []byte // Nil until headquarters has spoken of them.
	// shownAccounts has, by the digest of each Up.Accounts, a channel that its acknowledgement closes.
	shownAccounts sync.Map
	// losses counts the times that headquarters has told of some. A course that crossed with one may have found no alert there.
	// It holds that one number, which is taken out while a loss, or that a course was sent, is committed.
	losses chan int

	// Alerts need only these, so none waits for the scheduler.
	newCuts, isWelcomed atomic.Bool
	awaited             awaited
	waking              waking
	unsureAt            atomic.Int64 // When it last had just woken, or heard neither its farm nor headquarters.
	notedMu             sync.Mutex
	noted               map[records.AlertID]records.Alert // Those that wait for sendNoted.
	// sendAlerts owns these two. sent has the Rev that is on its way, or saved but not yet in the ledger.
	sent    map[records.AlertID]int
	shelves map[string]sample.Time

	// mu may be held for long, so it is never taken while the ledger's state is read.
	mu         sync.Mutex
	scheduler  *scheduler // Nil until the Welcome, unless the session resumes another.
	welcomedAt sample.Time
	greeted    sample.Spans        // Hello.Wanted.
	queued     int                 // The bytes that waited for the link at the last status.
	relayAt    sample.Time         // Of the latest Relay.
	budgetAt   sample.Time         // Of the latest Budget.
	settingsAt sample.Time         // Of the latest SentSettings.
	asked      []records.Cut       // Those of its cuts that still want an answer.
	relayed    map[string]int      // State.Relayed, from no later than the scheduler's cuts.
	doubts     []state.Doubt       // State.Doubts, likewise.
	learnt     state.Command       // For the ledger.
	rounds     map[roundKey]*round // Those that gather.
	// Until the Welcome, skills are those of the session before.
	skills Skills
	// isReopened says that cuts may end.
	isReopened bool
	overdue    map[records.AlertID]int // State.Overdue, as of the scheduler's updates.
	words      map[records.AlertID]word
}

// cuts returns the open cuts, and a function that lists a part's groups.
func (u *Uplink) cuts() (cuts []*cut.Cut, groups func(*plan.Part) []sample.Group) {
	u.Farm.Read(func(farm *state.State) {
		cuts, groups = farm.CutList(), (&state.State{Catalogs: maps.Clone(farm.Catalogs)}).Groups
	})
	return cuts, groups
}

func (u *Uplink) newSession(conn satlink.Conn, work *errgroup.Group) *session {
	return &session{
		losses: noLosses(),
		Uplink: u, conn: conn, work: work, pump: make(chan struct{}, 1), learn: make(chan struct{}, 1),
		notes: make(chan struct{}, 1), noted: map[records.AlertID]records.Alert{}, isDetour: u.hasJustScouted(), rounds: map[roundKey]*round{},
		words:   map[records.AlertID]word{},
		awaited: awaited{messages: map[uint64]unsaved{}}, sent: map[records.AlertID]int{}, shelves: map[string]sample.Time{},
	}
}

func (u *Uplink) serve(ctx context.Context, conn satlink.Conn, from *Briefing) error {
	defer conn.Close()
	work, ctx := errgroup.WithContext(ctx)
	if from.Bits > 0 {
		conn.Expect(from.Bits)
	}
	w := &watched{Conn: conn}
	s := u.newSession(w, work)
	s.isSuccessor = from.Bits > 0
	s.resume(from)
	defer func() { *from = s.briefing(w.isCopying()) }()
	if err := s.hello(); err != nil {
		return err
	}
	u.connected(s)
	defer u.disconnected(s)
	for _, run := range []func(context.Context) error{s.receive, s.sendAlerts, s.sendNoted, s.sendPieces, s.sendStatus, s.sendOffsets, s.sendCourses, s.tellLedger, s.briefDeputy, s.watchLead} {
		work.Go(func() error { return run(ctx) })
	}
	work.Go(func() error { return s.sendCopies(ctx, w) })
	return work.Wait()
}

func (s *session) hello() error {
	said := s.recital()
	runs := said.Config
	hello := records.Hello{Release: records.Release, Config: runs.Version, Digest: runs.Digest, Unsealed: said.Seal.At == 0, Active: map[records.AlertID]int{}, TakesEarly: true}
	s.Farm.Read(func(state *state.State) {
		hello.Wanted = wanted(state.CutList(), sample.Now()-greetsBack)
		hello.LastCourse = lastCourse(state)
		var lastSaved sample.Time
		for _, id := range state.Order {
			alert := state.Alerts[id]
			hello.Oldest = min(cmp.Or(hello.Oldest, alert.Time), alert.Time)
			if alert.AtHQ && alert.Saved > lastSaved {
				hello.LastSaved, lastSaved = new(alert.Receipt(id)), alert.Saved
			}
			if alert.AtHQ && alert.State != records.Complete {
				hello.Waiting = append(hello.Waiting, id)
			}
			if alert.AtHQ && alert.Cleared == 0 {
				hello.Active[id] = alert.Rev
			}
		}
	})
	s.greeted = hello.Wanted
	if hello.ListsFollow = len(hello.Waiting)+len(hello.Active) > shortLists; hello.ListsFollow {
		lists := records.Lists{Waiting: hello.Waiting, Active: hello.Active}
		hello.Waiting, hello.Active = nil, nil
		s.work.Go(func() error { return s.conn.Send(records.Pack(records.Up{Lists: &lists}), satlink.Bulk, 0) })
	}
	return s.conn.Send(records.Pack(records.Up{Hello: &hello}), satlink.Tail, 0)
}

// saved returns where headquarters has a group's samples, or knows that the farm lacks them.
func (s *session) saved(g sample.Group) sample.Spans {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scheduler == nil || s.scheduler.groups[g] == nil {
		return nil
	}
	return s.scheduler.groups[g].saved.Union(s.scheduler.groups[g].open)
}
