package hq

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/receipt"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A machine leaves by being retired, or by being replaced, which revokes its certificate. Either is
// decided in one step with a change of the configuration. So of two at once, the second is
// checked again, and does not count on the machine of the first.

func (h *HQ) member(name string) (ledger.Member, bool) {
	members := h.archive.Members()
	if i := slices.IndexFunc(members, func(m ledger.Member) bool { return m.Name == name }); i >= 0 {
		return members[i], true
	}
	return ledger.Member{}, false
}

// Retire removes a headquarters machine for good.
func (h *HQ) Retire(ctx context.Context, name string, loseData bool) error {
	member, found := h.member(name)
	if !found {
		return fmt.Errorf("%w: headquarters has no machine named %q", model.ErrNotFound, name)
	}
	if err := h.update(ctx, func(b *archive.Batch) error {
		config := h.Config()
		if config == nil {
			return errCatchingUp
		}
		register, err := access.Decode(config.Access)
		if err != nil {
			return err
		}
		index.PutEdit(b, config, model.Edit{}, config.Version+1)
		index.Set(b, index.Leaving.Key(member.ID), name)
		index.Set(b, leaveKey(member), !loseData)
		return h.mayLeave(ctx, name, register, loseData, func(staying int) int { return staying/2 + 1 })
	}); err != nil {
		return err
	}
	if !loseData {
		h.archive.AwaitApplied(ctx, member) // It can't learn that it has leave once it is out.
	}
	err := h.archive.Remove(ctx, name)
	if errors.Is(err, ledger.ErrTooFew) {
		return errors.Join(fmt.Errorf("%w: %w", model.ErrRefused, err), h.withdrawLeave(ctx, member))
	}
	if _, stays := h.member(name); !stays { // The leader may have been quicker.
		return nil
	}
	return err
}

func (h *HQ) withdrawLeave(ctx context.Context, m ledger.Member) error {
	return h.write(ctx, &archive.Batch{Delete: [][]byte{index.Leaving.Key(m.ID), leaveKey(m)}})
}

// finishRetirements sees to those that were decided and then cut short. One that would now be refused is undone.
func (h *HQ) finishRetirements(ctx context.Context) error {
	for _, m := range h.archive.Members() {
		leaving, err := index.Get[string](h.archive, index.Leaving.Key(m.ID))
		isCopied, leaveErr := index.Get[bool](h.archive, leaveKey(m))
		if errors.Join(err, leaveErr) != nil || leaving.Value == nil {
			continue
		}
		if isCopied.Value != nil { // Release 0.4.0 does not say.
			if err := h.Retire(ctx, m.Name, !*isCopied.Value); !errors.Is(err, model.ErrRefused) {
				return err
			}
		}
		return h.withdrawLeave(ctx, m)
	}
	return nil
}

func leaveKey(m ledger.Member) []byte { return index.Leaving.Named("leave", m.ID) }

// noteLeave follows a batch that may say whether this machine has leave to go.
func (h *HQ) noteLeave() {
	if self, found := h.member(h.opts.Settings.Name); found {
		leave, _ := index.Get[bool](h.archive, leaveKey(self)) // Without it, "windsnap wipe" asks for --lose-data.
		h.hasLeave.Store(leave.Value != nil && *leave.Value)
	}
}

func (h *HQ) keepReceipt() {
	self := receipt.Member{IsLed: func() bool { return h.archive.Leader() != "" }, IsRetired: h.archive.Retired, HasLeave: h.hasLeave.Load}
	if err := self.KeepReceipt(h.ctx, h.opts.FS, h.opts.Settings.Data); err != nil {
		h.log.Warn("could not note that the other machines have this one's data", "error", err)
	}
}

// MayReplace implements model.Headquarters.
func (h *HQ) MayReplace(ctx context.Context, farm int, name string, register *access.State, loseData bool) error {
	if farm != 0 {
		return h.mayReplaceEdge(ctx, farm, name, register, loseData)
	}
	if _, found := h.member(name); !found {
		return nil
	}
	// The old machine keeps its seat until a majority has admitted the new one. Of two, either can do that alone.
	return h.mayLeave(ctx, name, register, loseData, func(staying int) int { return min(staying, (staying+1)/2+1) })
}

// mayLeave refuses unless enough of the other voters work, and those have every sample and all the trends.
func (h *HQ) mayLeave(ctx context.Context, name string, register *access.State, loseData bool, enough func(staying int) int) error {
	var working []ledger.Member
	var canGive bool
	var away, lacking []string
	for _, m := range h.archive.Standings(ctx) {
		canGive = canGive || m.Name == name && m.Works
		if m.Name == name || !m.Voter {
			continue
		}
		if m.Name == h.opts.Settings.Name && h.opts.Creds != nil {
			m.Peer = h.opts.Creds.Identity()
		}
		leaving, err := index.Get[string](h.archive, index.Leaving.Key(m.ID))
		switch {
		case err != nil:
			return err
		case leaving.Value != nil:
			away = append(away, m.Name+" is being retired")
		case register.IsRevoked(m.Peer):
			away = append(away, m.Name+" is being replaced")
		case !m.Works:
			away = append(away, m.Name+" does not answer")
		case m.Lacks != "":
			lacking = append(lacking, m.Name+" "+m.Lacks)
			fallthrough
		default:
			working = append(working, m.Member)
		}
	}
	switch {
	case len(working)+len(away) == 0:
		return fmt.Errorf("%w: %s is the only headquarters machine that has caught up", model.ErrRefused, name)
	case len(working) < enough(len(working)+len(away)):
		return fmt.Errorf("%w: without %s, too few headquarters machines would be running to go on: %s. See to that first", model.ErrRefused, name, strings.Join(away, ", and "))
	case loseData:
		return nil
	case len(lacking) > 0:
		return fmt.Errorf(`%w: %s may have the only copy of some saved snapshots: %s. Keep it running until "windsnap fleet" shows no problem; --lose-data goes ahead`,
			model.ErrRefused, name, strings.Join(lacking, ", and "))
	}
	if lacking = h.lackingTrends(ctx, working); len(lacking) == len(working) || len(lacking) > 0 && canGive {
		return fmt.Errorf(`%w: %s may have the only copy of some trends: %s %s, or runs an earlier release. Keep it running until "windsnap fleet" shows no problem; --lose-data goes ahead`,
			model.ErrRefused, name, lacking[0], copyingTrends)
	}
	return nil
}
