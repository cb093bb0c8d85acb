// Package updater takes an edge to the release that headquarters has ordered, and back.
//
// Each second the ledger's leader asks every edge what it runs. It tells them all the answers and the order, and tells
// headquarters (link.go). Each edge then takes its own next step, so nothing is lost with a leader:
//
//  1. Check the package's head against its own keys, release and processor.
//  2. Fetch each part from a fellow that has it, or else through the leader, which asks headquarters for each only once.
//     Every edge stores every part, so neither an outage nor a failover has much cross again.
//  3. Unpack and check the program. Wait until all fellows have, so that a refusal comes before any restart.
//  4. Take the farm's turn, look at the fellows again, and restart on trial (edge/program).
//  5. Be answered by headquarters, stay well for the trial's length, and judge all of that. Or else go back.
//
// Once one edge has gone back, no other goes forward, and those that have follow it, with or without the link.
package updater

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	stepEvery = time.Second
	// briefLasts is how long an edge acts on its leader's last word.
	briefLasts = 10 * time.Second
	// An edge that must go back waits for its turn for only so long, and a little longer than the one before it. The program may be what keeps the farm unwell.
	backPatience, backPatienceEach = 3 * time.Minute, 2 * time.Minute
)

// Edge is what an Updater needs of its machine.
type Edge interface {
	Leader() string
	// Members lists the farm's edges, by name.
	Members() []string
	// Call has one of them, or this one, call its Updater.Answer.
	Call(ctx context.Context, edge string, r Request) (Reply, error)
	// TakeTurn reports whether this edge may restart now. The turn lasts until EndTurn, also over restarts.
	TakeTurn(ctx context.Context) bool
	EndTurn(ctx context.Context)
	Restart(ctx context.Context, why string)
	// Unwatched counts the rules' turbines that the farm does not judge, for want of a task or of data.
	Unwatched(ctx context.Context) (unwatched, all int)
	// Trouble says why this process is not doing its share of the farm's work, or returns nil.
	Trouble() error
	// HasJudged reports whether all of this edge's tasks have judged up to some time.
	HasJudged(t sample.Time) bool
	// StandsStill reports whether most of them have not moved for long. A trial calls it at each step.
	StandsStill() bool
	// AwaitHQ returns nil once headquarters has answered this very edge.
	AwaitHQ(ctx context.Context) error
}

// Options configure an Updater.
type Options struct {
	Self  string
	Keys  []string
	Store *program.Store
	Edge  Edge
	Log   *slog.Logger
}

// Request asks for the edge's report or, with Part, for that.
type Request struct {
	Brief *Brief               `cbor:",omitempty"`
	Part  *records.PackagePart `cbor:",omitempty"`
	// OfHQ asks the leader for it. Afresh has that fetch it even if some edge has it.
	OfHQ, Afresh bool `cbor:",omitempty"`
}

// Reply has no Data if the part is not to be had yet.
type Reply struct {
	Report records.EdgeProgram `cbor:",omitzero"`
	Data   []byte              `cbor:",omitempty"`
}

// Brief is the leader's word. It has no order while the link is down.
type Brief struct {
	Order *records.UpgradeOrder
	Edges []records.EdgeProgram
}

// Updater is safe for concurrent use.
type Updater struct {
	Options

	mu      sync.Mutex
	brief   Brief
	briefAt time.Time
	link    *link // Nil unless this edge has the farm's.
	own     progress

	leavingSince time.Time // Only Run uses it.
}

// progress is what an edge has done for an order.
type progress struct {
	order            sample.Time
	heads            []signed.Head
	manifest         signed.Manifest
	parts, damages   int
	isReady          bool
	refusal, trouble string
}

// New returns an updater that does nothing until Run.
func New(o Options) *Updater { return &Updater{Options: o} }

// Run returns when ctx ends.
func (u *Updater) Run(ctx context.Context) {
	ctx = sched.As(ctx, sched.Upkeep)
	var leading sync.WaitGroup
	defer leading.Wait()
	leading.Go(func() { u.lead(ctx) })
	if p, isOnTrial := u.Store.Running(); isOnTrial && !u.Store.HasSwitched() {
		u.standTrial(ctx, p)
	}
	for !u.Store.HasSwitched() {
		if !chans.Sleep(ctx, stepEvery) {
			return
		}
		hasUseForTurn, err := u.step(ctx)
		u.change(func(p *progress) { p.trouble = words(err) })
		if !hasUseForTurn {
			u.Edge.EndTurn(ctx)
		}
	}
	u.Edge.Restart(ctx, "another program is to run")
}

func (u *Updater) change(f func(*progress)) progress {
	u.mu.Lock()
	defer u.mu.Unlock()
	f(&u.own)
	return u.own
}

func (u *Updater) progress() progress { return u.change(func(*progress) {}) }

func (u *Updater) lastBrief() Brief {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.briefAt) > briefLasts {
		return Brief{}
	}
	return u.brief
}

func (u *Updater) report() records.EdgeProgram {
	running, isOnTrial := u.Store.Running()
	own := u.progress()
	r := records.EdgeProgram{
		Name: u.Self, From: running.Order, OnTrial: isOnTrial,
		Machine: signed.Machine{Release: u.Store.Release(running), Processor: program.Processor, Formats: u.Store.Formats(), Keys: u.Keys},
		Sum:     own.manifest.Sum, Parts: own.parts, For: own.order, Ready: own.isReady, Refusal: own.refusal, Trouble: own.trouble,
	}
	if r.Failed, r.Failure = u.Store.Failure(); running.Before != nil {
		r.Kept = u.Store.Release(*running.Before)
	}
	return r
}

// Answer answers a fellow.
func (u *Updater) Answer(ctx context.Context, r Request) (reply Reply, err error) {
	u.mu.Lock()
	if r.Brief != nil {
		u.brief, u.briefAt = *r.Brief, time.Now()
	}
	own, link := u.own, u.link
	u.mu.Unlock()
	switch {
	case r.Part == nil:
		reply.Report = u.report()
	case r.OfHQ && link != nil:
		reply.Data = link.fetch(ctx, r.Part.Sum, r.Part.Number, r.Afresh)
	case !r.OfHQ && r.Part.Sum == own.manifest.Sum:
		reply.Data, err = u.Store.Part(own.manifest, r.Part.Number)
	}
	return reply, err
}

func hasFailed(edges []records.EdgeProgram, order sample.Time) bool {
	return slices.ContainsFunc(edges, func(e records.EdgeProgram) bool { return e.Failure != "" && e.Failed == order })
}

func (u *Updater) mustLeave(b Brief) bool {
	self := u.report()
	return self.MustLeave(b.Order) || self.Kept != "" && hasFailed(b.Edges, self.From)
}

func (u *Updater) step(ctx context.Context) (hasUseForTurn bool, _ error) {
	b := u.lastBrief()
	if u.mustLeave(b) {
		if u.leavingSince.IsZero() {
			u.leavingSince = time.Now()
		}
	} else if b.Order != nil { // With no word, the farm may be too unwell to have a leader.
		u.leavingSince = time.Time{}
	}
	if !u.leavingSince.IsZero() {
		return true, u.leave(ctx)
	}
	order, self := b.Order, u.report()
	if order == nil {
		return false, nil
	}
	own := u.follow(order, self)
	switch {
	case !order.Installs() || own.refusal != "" || self.Failed == order.ID || hasFailed(b.Edges, order.ID):
		return false, nil
	case self.Release != order.Release:
		return u.install(ctx, order, own)
	case order.Goal == records.FinalRelease && self.Kept != "" && !slices.ContainsFunc(b.Edges, func(e records.EdgeProgram) bool { return !e.Runs(order.Release) }):
		u.Log.Info("making the upgrade final", "release", order.Release)
		if err := u.Store.MakeFinal(); err != nil {
			return false, err
		}
		u.tidy(own.manifest)
	}
	return false, nil
}

// follow begins afresh for an order that is new.
func (u *Updater) follow(order *records.UpgradeOrder, self records.EdgeProgram) progress {
	if own := u.progress(); own.order == order.ID && slices.Equal(own.heads, order.Heads) {
		return own
	}
	next := progress{order: order.ID, heads: order.Heads}
	if order.Installs() {
		m, err := self.Choose(order.Heads)
		if err == nil && m.Release != order.Release {
			err = fmt.Errorf("the package is of release %s", m.Release)
		} else if err == nil && self.Release != order.Release {
			err = u.Store.MayTry(m, order.ID)
		}
		if err == nil {
			next.manifest, next.parts = m, u.Store.Parts(m)
			u.tidy(m) // Only now, so that a package which was undone need not cross again.
		} else if self.Release != order.Release {
			next.refusal = err.Error()
			u.Log.Warn("refusing an upgrade", "release", order.Release, "why", err)
		}
	}
	return u.change(func(p *progress) { *p = next })
}

func (u *Updater) tidy(wanted signed.Manifest) {
	if err := u.Store.Tidy(wanted); err != nil {
		u.Log.Warn("could not delete old programs", "error", err)
	}
}

func (u *Updater) install(ctx context.Context, order *records.UpgradeOrder, own progress) (hasUseForTurn bool, _ error) {
	if !own.isReady {
		return false, u.prepare(ctx, own)
	}
	if !areReady(u.lastBrief().Edges, order, u.Self) {
		return false, nil
	}
	if !u.Edge.TakeTurn(ctx) {
		return true, nil
	}
	// The edge that had the turn before may only just have gone back, and the order may have changed while windows ended.
	if now := u.lastBrief().Order; !now.Installs() || now.ID != order.ID || !areReady(u.survey(ctx, nil), order, u.Self) {
		return false, nil
	}
	next := program.Program{Order: order.ID, Trial: order.Trial}
	next.Head = order.Heads[slices.IndexFunc(order.Heads, func(h signed.Head) bool {
		m, _ := h.Read()
		return m == own.manifest
	})]
	next.Unwatched, _ = u.Edge.Unwatched(ctx)
	u.Log.Info("trying another release", "release", order.Release)
	return true, u.Store.Try(next)
}

// areReady reports whether every other edge has the program, and none has failed with it or is trying it.
func areReady(edges []records.EdgeProgram, order *records.UpgradeOrder, self string) bool {
	return len(edges) > 0 && !hasFailed(edges, order.ID) && !slices.ContainsFunc(edges, func(e records.EdgeProgram) bool {
		return e.Name != self && !e.Runs(order.Release) && (e.For != order.ID || !e.Ready)
	})
}

// prepare fetches the parts that are to be had now, and unpacks them once they are all there.
func (u *Updater) prepare(ctx context.Context, own progress) error {
	m := own.manifest
	for ; own.parts < m.Parts(); own = u.change(func(p *progress) { p.parts++ }) {
		b := u.lastBrief()
		if !b.Order.Installs() || b.Order.ID != own.order {
			return nil
		}
		data := u.fetch(ctx, b, own)
		if len(data) == 0 {
			return nil
		}
		if err := u.Store.AddPart(m, own.parts, data); err != nil {
			return err
		}
	}
	err := u.Store.Unpack(ctx, m)
	u.change(func(p *progress) {
		if p.isReady = err == nil; errors.Is(err, signed.ErrDamaged) {
			if p.parts, p.damages = 0, p.damages+1; p.damages > 1 {
				p.refusal = err.Error() + ", also when fetched again: add the package anew"
			}
		}
	})
	return err
}

// fetch returns the next part, or nil. After damage it trusts no fellow's copy.
func (u *Updater) fetch(ctx context.Context, b Brief, own progress) []byte {
	r, isHeld := Request{Part: &records.PackagePart{Sum: own.manifest.Sum, Number: own.parts}}, false
	for _, e := range b.Edges {
		if e.Name != u.Self && e.Sum == r.Part.Sum && e.Parts > r.Part.Number && own.damages == 0 {
			isHeld = true
			if reply, _ := u.Edge.Call(ctx, e.Name, r); len(reply.Data) > 0 {
				return reply.Data
			}
		}
	}
	r.OfHQ, r.Afresh = true, own.damages > 0 || isHeld
	reply, _ := u.Edge.Call(ctx, u.Edge.Leader(), r) // The next step asks again.
	return reply.Data
}

func (u *Updater) leave(ctx context.Context) error {
	patience := backPatience + backPatienceEach*time.Duration(max(0, slices.Index(u.Edge.Members(), u.Self)))
	if !u.Edge.TakeTurn(ctx) && time.Since(u.leavingSince) < patience {
		return nil
	}
	u.Log.Info("going back to the release before")
	return u.Store.GoBack()
}
