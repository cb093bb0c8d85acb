package hq

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// workBudget bounds the bytes of one farm's messages that are being handled. It is two
	// seconds of a link. The rest wait in the connection, where alerts overtake pieces.
	workBudget = 1 << 20
	// messageCost is what a message counts for besides its bytes.
	messageCost = 4 << 10
	// fullPatience is how long a connection stays after the disk had no room for its
	// pieces. Alerts, which have room kept for them, get through meanwhile.
	fullPatience = 30 * time.Second
)

var errReplaced = errors.New("the farm has a newer connection")

// session is one farm's connection to this machine.
type session struct {
	hq     *HQ
	log    *slog.Logger
	farm   int
	conn   satlink.Conn
	opened sample.Time // When the link returned, as far as this machine knows.
	// isDetour says that the farm had to search for a route first.
	isDetour atomic.Bool

	ctx  context.Context
	end  context.CancelCauseFunc
	work sync.WaitGroup

	// hello is the farm's first, once introduced is closed. Alerts can overtake it.
	hello      *records.Hello
	introduced chan struct{}
	introduce  sync.Once
	recital    chan *records.Recital
	lists      chan *records.Lists
	trends     chan []byte

	budget *semaphore.Weighted // Of workBudget.
	// admitted is closed once pieces may be stored. earlyBytes counts the messages that wait for that, or for others.
	admitted   chan struct{}
	admit      func()
	earlyBytes atomic.Int64

	// The session's own goroutine runs what is sent on told, and owns steward.
	told    chan func() error
	wake    chan struct{}
	steward steward

	answers   answers
	reopener  reopener
	accounts  accountsAlone
	upgrading upgrading

	number         atomic.Uint64 // Among its farm's connections, once it has claimed the farm.
	heard          atomic.Int64  // The time of the last message.
	actionsChanged atomic.Bool
	piecesStored   atomic.Bool
	mayBeAhead     atomic.Bool // The farm runs a configuration that has yet to be compared, so it may show that headquarters has gone back.
	hasRules       atomic.Bool // The farm has been asked for all the lost rules of its alerts.
}

func (h *HQ) accept() {
	for {
		conn, err := h.opts.Listener.Accept(h.ctx)
		if err != nil {
			return
		}
		// The farm is whoever the certificate says, and nothing in a message can change that.
		if peer := conn.Peer(); peer.Role != trust.Edge || peer.Farm <= 0 || h.Ready() != nil || h.slowness.refuses() {
			_ = conn.Close()
			continue
		}
		h.work.Go(func() { h.attend(conn) })
	}
}

// attend runs a session from the farm's first message on. A farm dials several machines
// at once, and says nothing on the connections that it drops. Those must not replace the one it keeps.
func (h *HQ) attend(conn satlink.Conn) {
	first, err := conn.Receive(h.ctx)
	if err != nil {
		_ = conn.Close()
		return
	}
	s := &session{
		hq: h, log: h.log, farm: conn.Peer().Farm, conn: conn, opened: sample.Now(),
		told: make(chan func() error), wake: make(chan struct{}, 1), trends: make(chan []byte, 4),
		introduced: make(chan struct{}), recital: make(chan *records.Recital, 1), reopener: reopener{turn: make(chan struct{}, 1)},
		lists: make(chan *records.Lists, 1), budget: semaphore.NewWeighted(workBudget), admitted: make(chan struct{}),
	}
	s.admit = sync.OnceFunc(func() { close(s.admitted) })
	s.ctx, s.end = context.WithCancelCause(h.ctx)
	s.heard.Store(int64(s.opened))
	s.work.Go(func() { s.end(s.receive(first)) })
	if s.awaitHello() == nil && !s.hello.Messenger {
		s.run()
		return
	}
	// A messenger speaks only for its own edge.
	s.admit()
	h.messengers.Store(s, true)
	<-s.ctx.Done()
	h.messengers.Delete(s)
	_ = s.conn.Close()
	s.work.Wait()
}

func (s *session) awaitHello() error {
	select {
	case <-s.introduced:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

func (h *HQ) session(farm int) *session {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sessions[farm]
}

func (h *HQ) allSessions() []*session {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.sessions))
}

func (h *HQ) dropSessions(why error) {
	for _, s := range h.allSessions() {
		s.end(why)
	}
	for s := range h.messengers.Range {
		s.(*session).end(why)
	}
}

// run makes the session its farm's link, in place of any other.
func (s *session) run() {
	s.hq.mu.Lock()
	if old := s.hq.sessions[s.farm]; old != nil {
		old.end(errReplaced)
	}
	s.hq.sessions[s.farm] = s
	s.hq.mu.Unlock()
	s.log.Info("farm connected", "farm", s.farm, "edge", s.conn.Peer().Name)
	s.work.Go(func() { s.end(s.handBackPending()) })
	s.end(s.serve())
	_ = s.conn.Close()
	s.work.Wait()
	s.hq.mu.Lock()
	if s.hq.sessions[s.farm] == s {
		delete(s.hq.sessions, s.farm)
	}
	s.hq.mu.Unlock()
	s.log.Info("farm disconnected", "farm", s.farm, "why", context.Cause(s.ctx))
	s.recordDown()
}

// receive gives each message, from the first on, a goroutine, so that none waits for another.
func (s *session) receive(first []byte) (err error) {
	for data := first; err == nil; data, err = s.conn.Receive(s.ctx) {
		s.heard.Store(int64(sample.Now()))
		s.hq.mu.Lock()
		s.hq.received[s.farm] += int64(len(data))
		s.hq.mu.Unlock()
		cost := min(int64(len(data))+messageCost, workBudget)
		if err := s.budget.Acquire(s.ctx, cost); err != nil {
			return err
		}
		s.work.Go(func() {
			err := s.handle(data, cost)
			if s.budget.Release(cost); errors.Is(err, archive.ErrFull) {
				chans.Sleep(s.ctx, fullPatience)
			}
			if err != nil {
				s.end(err)
			}
		})
	}
	return err
}

// handle stores one message, and only then acknowledges it. After an error the
// connection ends, and the farm sends again what was not acknowledged.
func (s *session) handle(data []byte, cost int64) error {
	var up records.Up
	if err := records.Unmarshal(data, &up); err != nil {
		s.log.Warn("a farm's message can't be read", "farm", s.farm, "error", err) // Before its hello, nothing else is logged.
		return err
	}
	if up.Copy != nil {
		return s.storeCopy(up.Copy)
	}
	if up.Upgrade != nil {
		s.takeUpgrade(up.Upgrade)
	}
	if up.Trends != nil {
		s.passOnTrends(up.Trends)
	}
	if len(up.Pieces) > 0 || up.Check != nil || up.Checked != nil {
		if err := s.awaitEarlier(up.After, cost); err != nil {
			return s.answer(up.N, err)
		}
	}
	if up.Lists != nil {
		select {
		case s.lists <- up.Lists:
		default: // A hello has one.
		}
	}
	if up.Hello != nil {
		s.introduce.Do(func() {
			s.hello = up.Hello
			s.mayBeAhead.Store(up.Hello.Config != 0)
			close(s.introduced)
		})
	}
	if up.Detour {
		s.isDetour.Store(true)
	}
	if up.Unled {
		s.passOnUnled()
	}
	// Shelves come first, so that the alerts which they name send no webhook.
	if err := s.storeShelves(up.Shelves); err != nil {
		return fmt.Errorf("store shelves: %w", err)
	}
	if err := s.storeAlerts(up.Alerts); err != nil {
		return fmt.Errorf("store alerts: %w", err)
	}
	if err := s.storeCourses(up.Courses); err != nil {
		return fmt.Errorf("store courses: %w", err)
	}
	if err := s.takeEdgesAccounts(up.Accounts); err != nil {
		return fmt.Errorf("compare accounts: %w", err)
	}
	return s.answer(up.N, s.handleRest(&up))
}

// handleRest takes what only the farm's own link can bring.
func (s *session) handleRest(up *records.Up) error {
	if len(up.Pieces)+len(up.Shelves)+len(up.Inquiry)+len(up.Forgotten)+len(up.Declined)+len(up.Offsets)+len(up.Cuts) == 0 &&
		up.Recital == nil && up.Check == nil && up.Checked == nil && up.Answer == nil && up.Hello == nil && up.Status == nil {
		return nil
	}
	if err := s.awaitHello(); err != nil {
		return err
	}
	if s.hello.Messenger && len(up.Pieces) > 0 {
		return errors.New("a messenger sent pieces")
	}
	if s.hello.Messenger {
		return s.takeMessengersAccounts(up.Recital)
	}
	if err := s.storePieces(up); err != nil {
		return fmt.Errorf("store pieces: %w", err)
	}
	if up.Check != nil {
		if err := s.check(up); err != nil {
			return fmt.Errorf("check a span: %w", err)
		}
	}
	if up.Checked != nil {
		if err := s.storeChecked(up.Checked, up.N); err != nil {
			return fmt.Errorf("store that an alert is checked: %w", err)
		}
	}
	if err := s.answerInquiry(up.Inquiry); err != nil {
		return fmt.Errorf("answer an inquiry: %w", err)
	}
	if err := s.confirmShelves(up.Shelves); err != nil {
		return fmt.Errorf("confirm shelves: %w", err)
	}
	if err := errors.Join(s.endForgotten(up.Forgotten), s.adoptDeclined(up.Declined), s.keepOffsets(up.Offsets), s.storeAnswers(up.Cuts)); err != nil {
		return fmt.Errorf("store what the farm's ledger has and lacks: %w", err)
	}
	if up.Recital != nil {
		select {
		case s.recital <- up.Recital:
		default: // It was asked for once.
		}
	}
	if up.Answer != nil {
		if err := s.hq.write(s.ctx, &archive.Batch{Note: records.Marshal(note{Farm: s.farm, Answer: up.Answer})}); err != nil {
			return fmt.Errorf("pass on an answer: %w", err)
		}
	}
	if up.Hello != nil {
		if err := s.welcome(up.Hello); err != nil {
			return fmt.Errorf("answer hello: %w", err)
		}
	}
	if up.Status != nil {
		if err := s.tell(func() error { return s.status(up.Status, up.N != 0) }); err != nil {
			return fmt.Errorf("store status: %w", err)
		}
	}
	return nil
}

// tell runs f in the session's own goroutine, and waits for it.
func (s *session) tell(f func() error) error {
	done := make(chan error, 1)
	select {
	case s.told <- func() error { err := f(); done <- err; return err }:
		return <-done
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// send never blocks. A connection that can take no more is ended.
func (s *session) send(down *records.Down) {
	class := satlink.Urgent
	if down.Welcome != nil || down.Holdings != nil || down.Relay != nil || down.Pending != nil || down.Doubted != nil || down.Ahead != nil {
		class = satlink.Tail
	}
	s.sendPacked(records.Pack(down), class)
}

func (s *session) sendPacked(message []byte, class satlink.Class) {
	if err := s.conn.Send(message, class, 0); err != nil {
		s.end(err)
	}
}

// have returns what is stored of some spans, which a farm may have given in any order.
func (s *session) have(spans sample.Spans) (*records.Holdings, error) {
	var wanted sample.Spans
	for _, span := range spans {
		wanted = wanted.Add(span)
	}
	return s.hq.archive.Holdings(s.farm, wanted)
}

func (s *session) welcome(hello *records.Hello) error {
	if hello.Release < records.OldestPeer {
		return s.tell(s.refuseOldFarm)
	}
	// The session's goroutine listens only once it has claimed the farm. That write
	// shows that this machine has all that any other one acknowledged before.
	var before index.Farm
	if err := s.tell(func() error { before = s.steward.found; return s.greeted(hello) }); err != nil {
		return err
	}
	s.work.Go(func() {
		defer s.mayBeAhead.Store(false)
		if err := s.agree(hello, before); err != nil {
			s.end(fmt.Errorf("compare configurations: %w", err))
		}
	})
	if err := s.awaitOwnFarm(); err != nil {
		return err
	}
	if err := s.noticeLostRecord(); err != nil {
		return err
	}
	s.admit()
	have, err := s.have(hello.Wanted)
	if err != nil {
		return err
	}
	welcome := &records.Down{Welcome: &records.Welcome{Have: have.Have, Seams: have.Seams, Undated: have.Undated, Release: records.Release, KeepsOrder: true, IsEarly: hello.TakesEarly}}
	if hello.TakesEarly { // It may take a second to reopen a storm's records, and the link would be idle.
		s.send(welcome)
		welcome = &records.Down{Reopened: true}
	}
	// The farm then ends the cuts of which all is here.
	if err := s.reopenWanted(have.Have); err != nil {
		return err
	}
	s.send(welcome)
	if err := s.recount(); err != nil {
		return err
	}
	s.work.Go(s.tradeTrends)
	if err := s.awaitLists(); err != nil {
		return err
	}
	v := s.hq.view()
	restored := v != nil && s.hq.restoredLately() && before.LastContact < v.lineage.At
	if err := errors.Join(s.reconcileActive(hello.Active), s.reconcileEnded(restored), s.reconcilePutBack(before.PutBack), s.handBackOffsets(), s.askForEndedCuts()); err != nil {
		return err
	}
	if err := s.repeatRevised(before.Release != hello.Release); err != nil {
		return err
	}
	for ids := range slices.Chunk(hello.Waiting, rowsPerBatch) {
		unknown := map[records.AlertID]bool{}
		if err := s.changeRows(ids, func(i int, row index.Record[index.Row], _ *archive.Batch) (*index.Row, error) {
			if row.Value == nil { // Nothing shows a disk image. One that retention has deleted is not stored again.
				unknown[ids[i]] = true
			}
			if !row.Value.Committed() || row.Value.Open || !row.Value.Latest().Awaits {
				return nil, nil
			}
			reopened := *row.Value // It had stopped waiting for this farm.
			reopened.Open = true
			return &reopened, nil
		}, nil); err != nil {
			return err
		}
		if len(unknown) > 0 {
			s.send(&records.Down{Unknown: slices.Sorted(maps.Keys(unknown))})
		}
	}
	return nil
}
