package hq

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

const (
	// lossShown is how long health tells of changes that a restore undid at a farm,
	// and how long farms are asked for the alerts that it lost.
	lossShown = 7 * day
	// renumberEvery bounds how often farms can make headquarters renumber.
	renumberEvery = sample.Hour
)

// lineage tells one life of the archive from the next. After a restore, farms may have
// used versions and rule ids that the backup lacks. So all numbering goes on from a floor
// that is taken from the clock, and none of those gets a second meaning.
type lineage struct {
	Incarnation uint64
	// The latest renumbering took the configuration from version Had to Floor.
	At         sample.Time `cbor:",omitempty"`
	Had, Floor int         `cbor:",omitempty"`
}

// lost reports whether a version of the configuration is one that headquarters no longer has.
func (v *view) lost(version int) bool {
	return version > v.config.Version || v.lineage.Had < version && version < v.lineage.Floor
}

// floorAt counts seconds, so it outruns any real rate of edits, and fits 32 bits until 2068.
func floorAt(now sample.Time) int {
	return int(now.UTC().Sub(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Second)
}

// noticeRestore renumbers if the archive has been restored since a machine last looked.
// It is a machine's first write, so nobody sees the configuration before that.
func (h *HQ) noticeRestore() error {
	return h.changeLineage(h.ctx, func(b *archive.Batch, old *lineage, config *records.Config) {
		switch incarnation := h.archive.Incarnation(); {
		case old == nil:
			index.Set(b, index.Lineage.Key(), lineage{Incarnation: incarnation})
		case old.Incarnation != incarnation:
			h.renumber(b, config)
		}
	})
}

// overtake renumbers if a farm is ahead, as when an old disk image has been put back.
// The farm's number is only compared, so no farm can choose the fleet's numbers.
func (s *session) overtake(version int) error {
	if config := s.Config(); config == nil || version <= config.Version {
		return nil
	}
	return s.changeLineage(s.ctx, func(b *archive.Batch, old *lineage, config *records.Config) {
		now := sample.Now()
		if config.Version < version && version < floorAt(now) && (old == nil || old.At == 0 || now-old.At > renumberEvery) {
			s.renumber(b, config)
		}
	})
}

func (h *HQ) changeLineage(ctx context.Context, change func(*archive.Batch, *lineage, *records.Config)) error {
	return h.update(ctx, func(b *archive.Batch) error {
		old, err := index.Get[lineage](h.archive, index.Lineage.Key())
		config, configErr := h.readConfig()
		if err := errors.Join(err, configErr); err != nil {
			return err
		}
		b.If = append(b.If, old.Unchanged())
		change(b, old.Value, config)
		return nil
	})
}

// renumber gives the configuration, its catalogue and its rules versions that nobody has used.
func (h *HQ) renumber(b *archive.Batch, config *records.Config) {
	now := sample.Now()
	floor := max(floorAt(now), config.Version+1)
	cat := *config.Catalog
	cat.Version = floor
	e := web.Edit{Catalog: &cat}
	for _, rule := range config.Rules {
		rule.Version, rule.Catalog = floor, floor
		e.Rules = append(e.Rules, web.RuleChange{Rule: rule, What: web.RuleRechecked, By: "restore", At: now})
	}
	putEdit(b, config, e, floor)
	index.Set(b, index.Lineage.Key(), lineage{h.archive.Incarnation(), now, config.Version, floor})
}

// restoredLately tells an alert that a restore has lost from one that retention has deleted.
func (h *HQ) restoredLately() bool {
	v := h.view()
	return v != nil && v.lineage.At != 0 && sample.Now()-v.lineage.At < lossShown
}

// reconcileActive asks for every alert that is active at only one end, or older here than at the
// farm. It runs for every connection, since nothing shows that an old disk image has been put back.
func (s *session) reconcileActive(atFarm map[records.AlertID]int) error {
	lacking := maps.Clone(atFarm)
	var differing []records.AlertID
	err := index.Each(s.archive, index.Active, sample.Forever, func(rows []index.Record[index.Row]) error {
		for _, row := range rows {
			if a := &row.Value.Alert; a.Farm == s.farm {
				rev, active := atFarm[a.ID()]
				if !active || a.Rev < rev {
					differing = append(differing, a.ID())
				}
				delete(lacking, a.ID())
			}
		}
		return nil
	})
	differing = append(differing, slices.Sorted(maps.Keys(lacking))...)
	if err == nil && len(differing) > 0 {
		s.send(&records.Down{Unknown: differing})
	}
	return err
}

// losses tells, in plain words, of the farms that ran changes which headquarters has lost.
func (v *view) losses(now sample.Time) []string {
	var out []string
	for _, id := range slices.Sorted(maps.Keys(v.farms)) {
		const ran = "farm %d had version %d of the rules, catalogue and users, which headquarters has lost, as after a restore. "
		switch f := v.farms[id]; {
		case f.Lost == 0:
		case f.Config == f.Lost && v.config.Catalog.Farm(id) == nil:
			out = append(out, fmt.Sprintf(ran+"It keeps that until the catalogue here has the farm", id, f.Lost))
		case f.Config == f.Lost || now-f.LostAt < lossShown:
			out = append(out, fmt.Sprintf(ran+"It goes back to what headquarters has: make the later changes again, and above all revocations", id, f.Lost))
		}
	}
	return out
}
