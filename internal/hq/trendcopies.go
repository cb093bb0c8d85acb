package hq

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/share"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	trendsEvery = 10 * time.Second
	// trendsRetry is the pause between rounds while this machine lacks some.
	trendsRetry = time.Second
	// copyingTrends follows a machine's name.
	copyingTrends = "is still copying trends from the other headquarters machines"
)

// trendCopies is the archive's record of which machines have all the trends, but for the last rows that farms have sent.
type trendCopies struct {
	Incarnation uint64
	Imports     uint64   // Counts them, since each may leave a machine out.
	Whole       []uint64 // By ledger.Member.ID.
	// None says that a machine which had all the trends had none, and that none has had any since.
	None bool `cbor:",omitempty"`
}

func (c *trendCopies) has(machine uint64) bool { return slices.Contains(c.Whole, machine) }

// trendCopies leaves out machines that have gone, and those of the archive's earlier lives.
func (h *HQ) trendCopies() (trendCopies, archive.Condition, error) {
	record, err := index.Get[trendCopies](h.archive, index.Trends.Key())
	c := trendCopies{Incarnation: h.archive.Incarnation()}
	if stored := record.Value; stored != nil && stored.Incarnation == c.Incarnation {
		c.Imports, c.None = stored.Imports, stored.None
		for _, m := range h.archive.Members() {
			if stored.has(m.ID) {
				c.Whole = append(c.Whole, m.ID)
			}
		}
	}
	return c, record.Unchanged(), err
}

// changeTrendCopies stores the record if edit changes it.
func (h *HQ) changeTrendCopies(ctx context.Context, edit func(*trendCopies) error) error {
	return h.update(ctx, func(b *archive.Batch) error {
		c, unchanged, err := h.trendCopies()
		if err != nil {
			return err
		}
		imports, whole, none := c.Imports, len(c.Whole), c.None
		if err = edit(&c); c.Imports != imports || len(c.Whole) != whole || c.None != none {
			b.If, b.Vital = append(b.If, unchanged), true
			index.Set(b, unchanged.Key, c)
		}
		return err
	})
}

// noteImport records that only this machine and some others have been given an import.
func (h *HQ) noteImport(ctx context.Context, given []uint64) error {
	self, _ := h.member(h.opts.Settings.Name)
	return h.changeTrendCopies(ctx, func(c *trendCopies) error {
		had := len(c.Whole)
		c.Imports, c.None = c.Imports+1, false
		if c.Whole = slices.DeleteFunc(c.Whole, func(id uint64) bool { return id != self.ID && !slices.Contains(given, id) }); had > 0 && len(c.Whole) == 0 {
			return serve.Unavailable("no headquarters machine that has all the trends could store these")
		}
		return nil
	})
}

// hasTrends reports whether this machine may answer for all of them.
func (h *HQ) hasTrends() bool {
	self, _ := h.member(h.opts.Settings.Name)
	c, _, _ := h.trendCopies() // One that can't be read names no machine.
	return h.trends.isInTouch.Load() && c.has(self.ID)
}

// lackingTrends names those of some machines that have yet to copy them. It gives one that has just started time for its first rounds.
func (h *HQ) lackingTrends(ctx context.Context, machines []ledger.Member) (names []string) {
	for began := time.Now(); ; names = nil {
		c, _, _ := h.trendCopies() // As above.
		for _, m := range machines {
			if !c.has(m.ID) && !c.None {
				names = append(names, m.Name)
			}
		}
		if names == nil || time.Since(began) > 3*trendsRetry || !chans.Sleep(ctx, watchEvery) {
			return names
		}
	}
}

// trendProblems is for one machine's health.
func (h *HQ) trendProblems(m ledger.Member) []string {
	if c, _, _ := h.trendCopies(); len(c.Whole) == 0 || c.has(m.ID) || len(h.trends.Farms()) == 0 {
		return nil
	}
	return []string{"it " + copyingTrends}
}

// trendSource is one farm's trends on another machine.
type trendSource struct {
	machine uint64
	farm    int
}

// pullTrends takes what the other machines have, round after round.
func (h *HQ) pullTrends() {
	pullers := map[trendSource]*share.Puller{}
	for pause := time.Duration(0); chans.Sleep(h.ctx, pause); {
		before, _, err := h.trendCopies()
		if pause = watchEvery; h.Config() == nil || err != nil {
			continue
		}
		var gave []uint64
		fellows, isCutShort := h.fellows(), false
		for _, m := range fellows {
			// The next round tries again, and health tells of a machine that is away or a disk that fails.
			if err := h.withFellow(h.ctx, m, func(remote share.Remote) error {
				err := h.pullFrom(remote, m.ID, pullers)
				isCutShort = isCutShort || err != nil
				return err
			}); err == nil || errors.Is(err, mtls.ErrRefused) { // That is from a release which has no trends.
				gave = append(gave, m.ID)
			}
		}
		isInTouch := len(gave) >= (len(fellows)+1)/2
		h.trends.isInTouch.Store(isInTouch)
		_ = h.changeTrendCopies(h.ctx, func(c *trendCopies) error { // So it does if this fails.
			// Where none is known to have all, what most machines have together is all that there is.
			hasAll := slices.ContainsFunc(gave, before.has) || len(before.Whole) == 0 && isInTouch && !isCutShort
			switch self, _ := h.member(h.opts.Settings.Name); {
			case !c.has(self.ID) && hasAll && c.Imports == before.Imports:
				c.Whole, c.None = append(c.Whole, self.ID), c.None || len(c.Whole) == 0
			case !hasAll && isCutShort && h.trends.Problems() != nil && len(c.Whole) > 1:
				c.Whole = slices.DeleteFunc(c.Whole, func(id uint64) bool { return id == self.ID })
			}
			c.None = c.None && len(h.trends.Farms()) == 0
			return nil
		})
		if pause = trendsEvery; !h.hasTrends() {
			pause = trendsRetry
		}
	}
}

func (h *HQ) pullFrom(remote share.Remote, machine uint64, pullers map[trendSource]*share.Puller) error {
	farms, err := remote.Farms(h.ctx)
	oldest := max(0, trend.PeriodOf(h.witnessedNow())-h.trendsKept())
	for _, farm := range farms {
		from := trendSource{machine, farm}
		if pullers[from] == nil {
			pullers[from] = &share.Puller{Store: h.trends.Store, Farm: farm}
		}
		pullers[from].Peer = remote.Ask
		err = errors.Join(err, pullers[from].Pull(h.ctx, oldest))
	}
	return err
}
