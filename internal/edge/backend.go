package edge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	// commitPatience is how long a person waits for a farm that has no quorum.
	commitPatience = 5 * time.Second
	// startPatience is how long a machine that has started waits to hear that there is none, if it can reach most edges.
	startPatience = 10 * time.Second
)

// backend is the edge as a model.Backend.
type backend struct{ *Edge }

func (b backend) Ready() error {
	table := b.table.Load()
	switch {
	case b.stalled():
		return errors.New("this machine can't write to its disk")
	case !b.Led():
		return errors.New("this machine is out of touch with most of its farm")
	case table == nil:
		return errors.New("the farm has not yet had its catalogue from headquarters")
	case table.Member.Role != state.Live, !b.verdict().Current, !b.votes():
		return errors.New("this machine is still catching up with its farm")
	}
	return nil
}

// votes reports whether the machine counts in its farm's quorum. Until it does, no other can be spared for its sake.
func (b backend) votes() bool {
	return slices.ContainsFunc(b.ledger.Members(), func(m ledger.Member) bool { return m.Name == b.name && m.Voter })
}

func (b backend) Config() *records.Config { return b.configInForce() }

func (b backend) Feed() *model.Feed { return b.replica.feed }

func (b backend) RuleOf(a *records.Alert) (rule *records.Rule, cat *catalog.Catalog) {
	b.Read(func(s *state.State) {
		if rule, cat = s.Rule(a.Rule, a.Version); a.ByHand != nil {
			rule, cat = &records.Rule{}, s.Catalogs[a.ByHand.Catalog]
		}
	})
	return rule, cat
}

func (b backend) Catalog(version int) (cat *catalog.Catalog, err error) {
	b.Read(func(s *state.State) { cat = s.Catalogs[version] })
	if cat == nil {
		return nil, fmt.Errorf("%w: this farm does not have version %d of the catalogue: ask headquarters", model.ErrNotFound, version)
	}
	return cat, nil
}

func (b backend) Fleet(ctx context.Context) (model.Fleet, error) {
	return model.Fleet{Farms: []model.Farm{b.survey(ctx)}}, nil
}

func (b backend) Reception(ctx context.Context, _, turbine int) (*records.Reception, error) {
	return b.reception(ctx, turbine)
}

func (b backend) Rehearse(ctx context.Context, _ int, ask *records.Rehearsal) (*records.Rehearsed, error) {
	return b.rehearse(ctx, ask)
}

func (b backend) Probe(ctx context.Context, farmID, rule, turbine int) ([]records.Probe, error) {
	if farmID != b.opts.Settings.Farm {
		return nil, fmt.Errorf("%w: this is farm %d; ask headquarters about farm %d", model.ErrNotFound, b.opts.Settings.Farm, farmID)
	}
	return b.probeRule(ctx, rule, turbine)
}

// awaitLedger keeps a machine that has restarted from showing an alert in an older state
// than it has shown before. Only a farm with no quorum answers from its disk alone.
func (b backend) awaitLedger(ctx context.Context) error {
	for b.IsStarting() {
		if !chans.Sleep(ctx, mesh.Beat/4) {
			return ctx.Err()
		}
	}
	return nil
}

// IsStarting implements model.Starter.
func (b backend) IsStarting() bool { return !b.replica.current.Load() && b.maySoonCatchUp() }

// IsNew implements model.Starter. The ledger on this disk has every alert that was shown here with its snapshot id (unsynced.go).
func (b backend) IsNew(a *model.Alert) bool { return a.Snapshot == "" }

func (b backend) maySoonCatchUp() bool {
	running, reachesMost := time.Since(b.started), 2*len(b.mesh.Statuses()) > len(b.ledger.Members())
	hasLeader := b.ledger.Leader() != "" && !b.ledger.Stalled()
	return hasLeader || running < presence.StrandedAfter*mesh.Beat || running < startPatience && reachesMost
}

func (b backend) Alert(ctx context.Context, id records.AlertID) (model.Alert, error) {
	if err := b.awaitLedger(ctx); err != nil {
		return model.Alert{}, err
	}
	b.replica.mu.RLock()
	defer b.replica.mu.RUnlock()
	committed, p := b.replica.State.Alerts[id], b.replica.pending[id]
	if committed != nil && !committed.Trial || p != nil {
		return b.replica.visible(shown(committed, p)), nil
	}
	return model.Alert{}, fmt.Errorf("%w: this farm has no alert %v; headquarters keeps the older ones", model.ErrNotFound, id)
}

func (b backend) Alerts(ctx context.Context, q model.Query) ([]model.Alert, error) {
	if err := b.awaitLedger(ctx); err != nil {
		return nil, err
	}
	b.replica.mu.RLock()
	committed := make([]*state.Alert, 0, len(b.replica.State.Alerts))
	var pending []model.Alert
	for id, alert := range b.replica.State.Alerts {
		switch {
		case alert.Trial || b.replica.pending[id] != nil:
		case b.replica.unsynced.byID[id] != nil:
			pending = append(pending, b.replica.visible(shown(alert, nil)))
		default:
			committed = append(committed, alert)
		}
	}
	for id, p := range b.replica.pending {
		pending = append(pending, b.replica.visible(shown(b.replica.State.Alerts[id], p)))
	}
	b.replica.mu.RUnlock()
	return q.Select(func(yield func(model.Alert) bool) {
		for _, alert := range committed {
			if !yield(shown(alert, nil)) {
				return
			}
		}
		for _, alert := range pending {
			if !yield(alert) {
				return
			}
		}
	}), nil
}

// surveyBytes bounds the encoded samples that one survey holds on to.
const surveyBytes = 8 << 20

// Survey shows a snapshot from the farm's own machines.
func (b backend) Survey(ctx context.Context, scope *assemble.Scope) (*assemble.Picture, error) {
	if scope.Alert != nil {
		if alert, err := b.Alert(ctx, scope.Alert.ID()); err == nil && alert.State != "" && alert.State != records.Collecting {
			return nil, model.ErrAtHQ
		}
		shipped := false
		b.Read(func(s *state.State) { shipped = scope.Alert.Snapshot != "" && s.Cuts[scope.Alert.Snapshot] == nil })
		if shipped {
			return nil, model.ErrAtHQ
		}
	}
	if err := b.Ready(); b.table.Load() == nil {
		return nil, err
	}
	own, committed := b.opts.Settings.Farm, scope.Alert == nil || scope.Alert.Snapshot != ""
	pinned := sync.OnceValue(func() (wanted map[sample.Group]sample.Spans) {
		b.Read(func(s *state.State) { wanted = s.Wanted() })
		return wanted
	})
	pieces := assemble.PieceFunc(func(place assemble.Place, span sample.Span) ([]records.Piece, error) {
		if place.Farm != own {
			return nil, nil
		}
		recorded, err := b.sources.Preview(sched.As(sched.With(ctx, b.sched), sched.Snapshots), place.Group, span)
		for _, piece := range recorded {
			for _, gap := range piece.Gaps {
				// A cut stops wanting a span only when headquarters has it.
				if committed && gap.Reason != records.SourceSilent && !pinned()[place.Group].Covers(gap.Span) {
					return nil, model.ErrAtHQ
				}
			}
		}
		return recorded, err
	})
	return assemble.Assemble(scope, assemble.Steady(pieces, surveyBytes), func(farmID int) (records.Reason, string) {
		if farmID != own {
			return assemble.NotArrived, fmt.Sprintf("farm %d sends its streams only to headquarters", farmID)
		}
		return assemble.NotArrived, "it is still being recorded"
	})
}

func (b backend) commit(ctx context.Context, e entry) error {
	ctx, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	if e.Records == nil { // Those are sessions, or the audit log itself.
		if err := b.authorise(ctx); err != nil {
			return err
		}
		e.Records = model.AuditOf(ctx)
	}
	return b.ledger.Commit(ctx, e.encode())
}

func (b backend) Act(ctx context.Context, _ int, actions []records.Action) error {
	// An action on an alert that is still pending would find nothing to act on.
	return b.commit(ctx, entry{Command: state.Command{Notices: b.asProposed(b.replica.noticesOf(actions)), Actions: actions}})
}

func (b backend) TakeSnapshot(ctx context.Context, asked records.Alert) error {
	err := b.commit(ctx, entry{Command: state.Command{AskedHere: &asked}})
	b.Read(func(s *state.State) {
		if err == nil && s.Alerts[asked.ID()] == nil {
			err = model.ErrTooManyUnsaved
		}
	})
	return err
}

func (b backend) Shelves() (shelves []records.Shelf) {
	b.Read(func(s *state.State) { shelves = s.Shelves })
	return shelves
}

func (b backend) Shelve(ctx context.Context, shelf records.Shelf) error {
	return b.commit(ctx, entry{Command: state.Command{Shelves: []records.Shelf{shelf}}})
}

func (b backend) Clocks(turbine int) []records.Clock { return sink(b).Clocks(turbine) }

func (b backend) Retire(ctx context.Context, name string, loseData bool) error {
	if err := b.authorise(ctx); err != nil {
		return err
	}
	if err := b.retire(ctx, name, loseData); err != nil {
		return fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	return nil
}

func (b backend) Write(ctx context.Context, records ...model.Record) error {
	return b.commit(ctx, entry{Records: records})
}

func (b backend) Scan(from, to string, limit int) ([]model.Record, error) {
	b.replica.mu.RLock()
	defer b.replica.mu.RUnlock()
	return b.replica.Records.Scan(from, to, limit), nil
}
