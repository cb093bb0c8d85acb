package edge

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/web/model"
)

// An edge with no quorum or a bad disk goes on answering, since the farm depends on it.
// But it stops once it knows that its copy of who is let in has been overtaken.

// accountsSum stands for the accounts and sessions at one place in one ledger.
type accountsSum struct {
	Ledger, Index uint64
	Sum           [sha256.Size]byte
	// Heard is given if it is later than the version that the caller has named.
	Heard *heardAccounts
}

type accounts struct {
	sums *mesh.Method[int, accountsSum]
	// show has the edge with the link show some to headquarters.
	show *mesh.Method[heardAccounts, struct{}]
	// needed is how far the ledger must get before the edge may answer.
	needed atomic.Uint64
	early  earlyAccounts
}

func (e *Edge) serveAccounts() {
	e.accounts.sums = mesh.NewMethod(e.mesh, mesh.Accounts, func(_ context.Context, version int) (accountsSum, error) {
		sum := e.sumAccounts()
		if heard := e.accounts.early.latest(); heard.Version > version {
			sum.Heard = &heard
		}
		return sum, nil
	})
	e.accounts.show = mesh.NewMethod(e.mesh, mesh.ShowAccounts, func(ctx context.Context, heard heardAccounts) (struct{}, error) {
		return struct{}{}, e.uplink.ShowAccounts(ctx, heard.Version, heard.Access)
	})
}

func (e *Edge) sumAccounts() accountsSum {
	ledger, sum := e.ledger.Incarnation(), sha256.New()
	r := e.replica
	r.mu.RLock()
	index, config, sessions := r.State.Index, r.State.Config, r.Records.Scan(model.SessionKeys, model.SessionKeys+"~", math.MaxInt32)
	r.mu.RUnlock()
	if config != nil {
		sum.Write(config.Access)
	}
	for _, session := range sessions {
		sum.Write([]byte(session.Key))
	}
	return accountsSum{Ledger: ledger, Index: index, Sum: [sha256.Size]byte(sum.Sum(nil))}
}

// runAccounts compares with the other edges, for as long as the ledger can't show that this one has every change.
func (e *Edge) runAccounts(ctx context.Context) {
	for chans.Sleep(ctx, presence.CurrentFor/4) {
		if !e.verdict().Current {
			e.compareAccounts(ctx)
		}
	}
}

func (e *Edge) compareAccounts(ctx context.Context) {
	for name := range e.mesh.Statuses() {
		if name == e.name {
			continue
		}
		call, cancel := context.WithTimeout(ctx, presence.CurrentFor)
		theirs, err := e.accounts.sums.Call(call, name, e.accounts.early.latest().Version)
		if cancel(); err == nil && theirs.Heard != nil {
			e.accounts.early.hear(*theirs.Heard)
		}
		if own := e.sumAccounts(); err == nil && theirs.Ledger == own.Ledger && theirs.Index > own.Index && theirs.Sum != own.Sum {
			e.accounts.needed.Store(max(theirs.Index, e.accounts.needed.Load()))
		}
	}
}

// Current implements model.Follower.
func (b backend) Current(context.Context) error {
	if b.retired.Load() {
		return errors.New("this machine has been retired or revoked")
	}
	needed := b.accounts.needed.Load()
	if needed == 0 {
		return nil
	}
	b.replica.mu.RLock()
	defer b.replica.mu.RUnlock()
	if b.replica.State.Index < needed {
		return errors.New("this machine is behind its farm, and lacks a change of who may sign in")
	}
	b.accounts.needed.CompareAndSwap(needed, 0)
	return nil
}

// authorise judges a request that is about to make a change by the accounts that the farm has committed.
func (b backend) authorise(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	if err := b.ledger.Barrier(ctx); err != nil {
		return err
	}
	return model.Readmit(ctx)
}
