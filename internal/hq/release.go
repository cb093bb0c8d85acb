package hq

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A release drops the fields that it doesn't know from every record that it rewrites. So
// until all machines have said that they run this one, what people would take for kept is refused.

// notUpgraded lists the machines that have not said that they run this release.
func (h *HQ) notUpgraded() (names []string, err error) {
	for _, member := range h.archive.Members() {
		record, err := index.Get[machineRecord](h.archive, index.Machines.Named(member.Name))
		if err != nil {
			return nil, err
		}
		// A machine with a full disk writes no heartbeat.
		if member.Name != h.opts.Settings.Name && (record.Value == nil || record.Value.Release < records.Release) {
			names = append(names, member.Name)
		}
	}
	return names, nil
}

// finishUpgrade shuts earlier releases out of the archive, if no machine runs one. Otherwise it lists those that may.
func (h *HQ) finishUpgrade(ctx context.Context) (waitingFor []string, err error) {
	if h.archive.Upgraded() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeLimit)
	defer cancel()
	if err := h.archive.Barrier(ctx); err != nil {
		return nil, err
	}
	if waitingFor, err = h.notUpgraded(); err != nil || len(waitingFor) > 0 {
		return waitingFor, err
	}
	return nil, h.archive.Upgrade(ctx)
}

// needUpgrade refuses a change while a machine of an earlier release could lose it, or choke on it.
func (h *HQ) needUpgrade(ctx context.Context, change string) error {
	waitingFor, err := h.finishUpgrade(ctx)
	if len(waitingFor) > 0 {
		return fmt.Errorf("%w: headquarters is being upgraded, and an earlier release could lose %s. Upgrade or retire %s, and try again",
			model.ErrRefused, change, strings.Join(waitingFor, " and "))
	}
	return err
}

// awaitUpgrade holds back the welcome, and so the pieces, of a farm that was upgraded before all of headquarters.
func (s *session) awaitUpgrade(level int) error {
	for level >= records.Release && !s.hq.archive.Upgraded() {
		if !chans.Sleep(s.ctx, stewardEvery) {
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// forEveryRelease leaves the turns of a piece with samples to its summary, while headquarters may have a machine of 0.1.0.
// That drops them, and so would take a piece that comes again for stored where the others don't. Their packs would differ from then on.
// It serves only farms of its own release, which have no marks.
func (s *session) forEveryRelease(piece records.Piece) records.Piece {
	if s.hello.Marks || len(piece.Data) == 0 || s.hq.archive.Upgraded() {
		return piece
	}
	piece.Gaps = slices.Clone(piece.Gaps)
	for i := range piece.Gaps {
		piece.Gaps[i].Said = records.Turn{}
	}
	return piece
}
