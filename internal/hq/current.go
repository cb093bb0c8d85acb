package hq

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// currentFor is how long a machine answers after it last proved that it had every change.
	// So it is the most by which an answer can be out of date, or a revoked token still work.
	currentFor = 2 * time.Second
	proveEvery = currentFor / 4
	// electionPatience is how much longer requests wait for the next proof, and don't fail.
	electionPatience = 3 * time.Second
)

var (
	errCatchingUp = errors.New("this headquarters machine is still catching up with the others")
	errNoMajority = errors.New("this headquarters machine cannot reach most of the others")
	errBehind     = errors.New("this headquarters machine is not keeping up with the others")
	errDiskFull   = errors.New("this headquarters machine's disk is full, so it stores no new alert")
)

// proveCurrent keeps asking whether this machine has applied all that the group has committed.
// One test covers every way of falling behind: a lost network, a full disk, a hung one.
func (h *HQ) proveCurrent() {
	for ok := true; ok; ok = chans.Sleep(h.ctx, proveEvery) {
		ctx, cancel := context.WithTimeout(h.ctx, currentFor)
		asked := time.Now()
		if h.archive.Barrier(ctx) == nil {
			h.currentAt.Store(&asked)
		}
		cancel()
	}
}

// provedWithin reports whether the machine had every change at some moment in the last period.
func (h *HQ) provedWithin(period time.Duration) bool {
	at := h.currentAt.Load()
	return at != nil && time.Since(*at) < period
}

// Ready says why the machine can't do its work, or returns nil.
func (h *HQ) Ready() error {
	switch {
	case h.view() == nil:
		return h.whyCatchingUp()
	case h.archive.Full():
		return errDiskFull
	case h.archive.Leader() == "":
		return errNoMajority
	case !h.provedWithin(currentFor):
		return errBehind
	case !h.votes():
		return errCatchingUp
	}
	return h.releaseTrouble()
}

// votes reports whether the machine counts in the quorum. Until it does, no other can be spared for its sake.
func (h *HQ) votes() bool {
	member, _ := h.member(h.opts.Settings.Name)
	return member.Voter
}

// whyCatchingUp adds what the machine waits for, since it has no health to show yet.
func (h *HQ) whyCatchingUp() error {
	if problems := h.archive.Status().Problems; len(problems) > 0 {
		return fmt.Errorf("%w: %s", errCatchingUp, strings.Join(problems, "; "))
	}
	return errCatchingUp
}

// Current implements model.Headquarters.
func (h *HQ) Current(ctx context.Context) error {
	for {
		if h.view() == nil {
			return h.whyCatchingUp()
		}
		// A lone machine has all that there is, and people must be able to reach it to make room.
		if h.provedWithin(currentFor) || len(h.archive.Members()) == 1 && h.votes() && !h.archive.Retired() {
			return nil
		}
		if !h.provedWithin(currentFor+electionPatience) || !chans.Sleep(ctx, watchEvery) {
			return cmp.Or(h.Ready(), errBehind)
		}
	}
}
