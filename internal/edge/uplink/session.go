package uplink

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	alertsAMessage = 2000
	// maxUnsaved bounds the messages that wait for headquarters' acknowledgement.
	maxUnsaved = 20_000
	// ackPatience ends a connection on which headquarters answers but saves nothing.
	ackPatience = time.Minute
)

var (
	errDeposed = errors.New("another edge machine leads now")
	errStuck   = errors.New("headquarters acknowledges nothing")
)

// session is one connection.
type session struct {
	*Uplink
	conn  satlink.Conn
	work  *errgroup.Group
	pump  chan struct{}
	learn chan struct{}

	mu        sync.Mutex
	scheduler *scheduler // Nil until the Welcome.
	newCuts   bool
	greeted   sample.Spans // Hello.Wanted.
	lastN     uint64
	unsaved   map[uint64]unsaved
	lastSaved time.Time
	sent      map[records.AlertID]int // The Rev that is on its way, or saved but not yet in the ledger.
	shelves   map[string]sample.Time
	learnt    state.Command // For the ledger.
}

// unsaved is what a message's acknowledgement will mean.
type unsaved struct {
	alerts  []state.Sent
	piece   *records.Piece
	edition uint64
	// instead is what to do if headquarters says that its samples differ. After a check it sends the
	// piece, and after a piece it has that pulled again.
	instead func() error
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
		Uplink: u, conn: conn, work: work, pump: make(chan struct{}, 1), learn: make(chan struct{}, 1),
		unsaved: map[uint64]unsaved{}, sent: map[records.AlertID]int{}, shelves: map[string]sample.Time{},
	}
}

func (u *Uplink) serve(ctx context.Context, conn satlink.Conn) error {
	defer conn.Close()
	work, ctx := errgroup.WithContext(ctx)
	s := u.newSession(conn, work)
	if err := s.hello(); err != nil {
		return err
	}
	u.connected(s)
	defer u.disconnected(s)
	for _, run := range []func(context.Context) error{s.receive, s.sendAlerts, s.sendPieces, s.sendStatus, s.tellLedger} {
		work.Go(func() error { return run(ctx) })
	}
	return work.Wait()
}

func (s *session) hello() error {
	hello := records.Hello{Marks: true, Active: map[records.AlertID]int{}}
	s.Farm.Read(func(state *state.State) {
		hello.Config, hello.Wanted = state.ConfigVersion(), wanted(state.CutList(), sample.Now())
		for _, id := range state.Order {
			alert := state.Alerts[id]
			if alert.AtHQ && alert.State != records.Complete {
				hello.Waiting = append(hello.Waiting, id)
			}
			if alert.AtHQ && alert.Cleared == 0 {
				hello.Active[id] = alert.Rev
			}
		}
	})
	s.greeted = hello.Wanted
	return s.conn.Send(records.Pack(records.Up{Hello: &hello}), satlink.Tail, 0)
}

// number registers a message that headquarters will acknowledge. The caller holds s.mu.
func (s *session) number(meaning unsaved) uint64 {
	if len(s.unsaved) == 0 {
		s.lastSaved = time.Now()
	}
	s.lastN++
	s.unsaved[s.lastN] = meaning
	return s.lastN
}

// sendAlerts sends each alert as soon as the farm shows it, and again when it changes.
func (s *session) sendAlerts(ctx context.Context) error {
	var told map[records.AlertID]sample.Time // The pending ones that have been sent, with their ends.
	for {
		var fresh, revised []records.Alert
		var shelves []records.Shelf
		s.Farm.Read(func(state *state.State) {
			s.mu.Lock()
			defer s.mu.Unlock()
			maps.DeleteFunc(s.sent, func(id records.AlertID, _ int) bool { return !state.Unsent[id] })
			for id := range state.Unsent {
				alert := state.Alerts[id]
				switch rev, onItsWay := s.sent[id]; {
				case !onItsWay && !alert.AtHQ:
					fresh = append(fresh, alert.Alert)
				case !onItsWay || rev < alert.Rev:
					revised = append(revised, alert.Alert)
				}
				s.sent[id] = alert.Rev
			}
			for _, shelf := range state.Shelves {
				if s.shelves[shelf.ID] != shelf.Changed {
					s.shelves[shelf.ID], shelves = shelf.Changed, append(shelves, shelf)
				}
			}
			s.newCuts = true
		})
		pending := map[records.AlertID]sample.Time{}
		s.Farm.Pending(func(id records.AlertID, alert *records.Alert) {
			pending[id] = alert.Cleared
			end, sent := told[id]
			switch {
			case !sent && alert.Snapshot == "":
				fresh = append(fresh, *alert)
			case end != alert.Cleared:
				revised = append(revised, *alert)
			}
		})
		told = pending
		err := errors.Join(s.sendList(fresh, satlink.Urgent), s.sendList(revised, satlink.Tail))
		if err == nil && len(shelves) > 0 {
			err = s.conn.Send(records.Pack(records.Up{Shelves: shelves}), satlink.Tail, 0)
		}
		if err != nil {
			return err
		}
		chans.Signal(s.pump)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.changed:
		}
	}
}

func (s *session) sendList(alerts []records.Alert, class satlink.Class) error {
	var shelves records.Shelves
	s.Farm.Read(func(state *state.State) {
		shelves = state.Shelves
		for i := range alerts {
			known := state.Alerts[alerts[i].ID()]
			alerts[i].Resent = known != nil && known.AtHQ
		}
	})
	slices.SortFunc(alerts, records.CompareAlerts)
	for batch := range slices.Chunk(alerts, alertsAMessage) {
		var meaning unsaved
		for i := range batch {
			if batch[i].Snapshot != "" { // A pending alert must go again with its snapshot id.
				meaning.alerts = append(meaning.alerts, state.Sent{Alert: batch[i].ID(), Rev: batch[i].Rev})
			}
		}
		s.mu.Lock()
		n := s.number(meaning)
		s.mu.Unlock()
		up := records.Up{N: n, Alerts: batch, Shelves: shelves.Naming(batch)}
		// A lone alert overtakes a storm's, or a backlog's.
		if err := s.conn.Send(records.Pack(up), class, int64(len(alerts))); err != nil {
			return err
		}
	}
	return nil
}

// sendPieces keeps about a second of the link's time ready to go.
func (s *session) sendPieces(ctx context.Context) error {
	const busyPoll = 25 * sample.Millisecond
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.pump:
		case <-timer.C:
		}
		s.mu.Lock()
		ready, newCuts := s.scheduler != nil && len(s.unsaved) < maxUnsaved, s.newCuts
		s.newCuts = s.newCuts && !ready
		s.mu.Unlock()
		if !ready {
			continue
		}
		if newCuts {
			cuts, groups := s.cuts()
			s.mu.Lock()
			s.scheduler.setCuts(sample.Now(), cuts, groups)
			s.mu.Unlock()
		}
		now := sample.Now()
		s.mu.Lock()
		s.scheduler.hurryCauses(now, s.conn.Rate())
		pulls, wakeAt := s.scheduler.next(now, min(int(s.conn.Rate()/8), 8<<20)+32<<10, s.conn.Queued)
		inquiry := s.scheduler.inquiry()
		s.mu.Unlock()
		if len(inquiry) > 0 {
			if err := s.conn.Send(records.Pack(records.Up{Inquiry: inquiry}), satlink.Tail, 0); err != nil {
				return err
			}
		}
		for _, p := range pulls {
			s.work.Go(func() error { return s.sendPiece(ctx, p) })
		}
		if wakeAt <= now {
			wakeAt = now + busyPoll
		}
		timer.Reset(time.Duration(min(wakeAt-now, sample.Hour)))
	}
}

func (s *session) sendPiece(ctx context.Context, p *pull) error {
	piece, mark, err := s.Farm.Pull(ctx, p.group, p.span, p.edition)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.scheduler.failed(p, sample.Now())
		chans.Signal(s.pump)
		return nil
	}
	if len(s.scheduler.pulls) == maxPulls/2 || len(s.scheduler.pulls) == 1 {
		chans.Signal(s.pump)
	}
	if s.scheduler.splitDoubted(p, &piece, sample.Now()) {
		chans.Signal(s.pump)
		return nil
	}
	if p.doubted {
		s.noteLost(&piece)
	}
	if !s.scheduler.pulled(p, &piece, mark.Edition, sample.Now()) {
		return nil
	}
	meaning := unsaved{piece: &records.Piece{Group: piece.Group, Span: piece.Span, Gaps: piece.Gaps}, edition: mark.Edition}
	meaning.instead = func() error {
		s.scheduler.refused(p, meaning.piece, mark.Edition, sample.Now())
		chans.Signal(s.pump)
		return nil
	}
	send := func() error {
		up := records.Up{N: s.number(meaning), Pieces: []records.Piece{piece}, Marks: []records.Mark{mark}}
		return s.conn.Send(records.Marshal(up), p.class, p.job.rank)
	}
	if !p.doubted || len(piece.Gaps) > 0 {
		return send()
	}
	asking := meaning
	asking.instead = send
	check := records.Check{Group: piece.Group, Span: piece.Span, Digest: mark.Digest}
	return s.conn.Send(records.Marshal(records.Up{N: s.number(asking), Check: &check}), p.class, p.job.rank)
}

func (s *session) saved(g sample.Group) sample.Spans {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scheduler == nil || s.scheduler.groups[g] == nil {
		return nil
	}
	return s.scheduler.groups[g].saved
}
