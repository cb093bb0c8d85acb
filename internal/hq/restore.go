package hq

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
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
	Authority   string `cbor:",omitempty"` // A digest of the key of the fleet's authority.
	// The latest renumbering took the configuration from version Had to Floor.
	At         sample.Time `cbor:",omitempty"`
	Had, Floor int         `cbor:",omitempty"`
}

// lost reports whether a version of the configuration is one that headquarters no longer has.
func (v *view) lost(version int) bool {
	return version > v.config.Version || v.lineage.Had < version && version < v.lineage.Floor
}

// hasLostFarm reports whether a farm runs a configuration of which headquarters has lost even the farm's turbines.
func (v *view) hasLostFarm(id int, record *farmRecord) bool {
	return record.Lost != 0 && record.Config == record.Lost && v.config.Catalog.Farm(id) == nil
}

// awaitOwnFarm holds back the welcome, and so the pieces, of a farm that headquarters has lost. This
// archive may be an empty one that a restore is about to replace, and the farm lets go of what is acknowledged.
func (s *session) awaitOwnFarm() error {
	for {
		var isLost bool
		if err := s.tell(func() error {
			v := s.view()
			isLost = v != nil && v.hasLostFarm(s.farm, &s.steward.record)
			return nil
		}); err != nil || !isLost {
			return err
		}
		if !chans.Sleep(s.ctx, stewardEvery) {
			return context.Cause(s.ctx)
		}
	}
}

// floorAt counts seconds, so it outruns any real rate of edits, and fits 32 bits until 2068.
func floorAt(now sample.Time) int {
	return int(now.UTC().Sub(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Second)
}

// noticeRestore renumbers if the archive has been restored since a machine last looked.
// It is a machine's first write, so nobody sees the configuration before that.
func (h *HQ) noticeRestore() error {
	return h.changeLineage(h.ctx, func(b *archive.Batch, old *lineage, config *records.Config) error {
		switch life := h.lifeNow(); {
		case old == nil:
			index.Set(b, index.Lineage.Key(), life)
		case old.Incarnation != life.Incarnation:
			h.renumber(b, config)
			if old.Authority != "" && old.Authority != life.Authority {
				return h.revokeAll(b, config)
			}
		case old.Authority == "" && life.Authority != "":
			old.Authority = life.Authority
			index.Set(b, index.Lineage.Key(), old)
		}
		return nil
	})
}

func (h *HQ) lifeNow() lineage {
	life := lineage{Incarnation: h.archive.Incarnation()}
	if h.opts.Creds != nil {
		life.Authority = fmt.Sprintf("%x", sha256.Sum256(h.opts.Creds.Authority().RawSubjectPublicKeyInfo))
	}
	return life
}

// revokeAll is for a backup that is restored into a new fleet, where none of its certificates or join codes works.
func (h *HQ) revokeAll(b *archive.Batch, config *records.Config) error {
	register, err := access.Decode(config.Access)
	if err != nil {
		return err
	}
	register.ChangeAuthority(h.opts.Settings.Name)
	index.Set(b, index.Access.Key(), register.Encode())
	return nil
}

// overtake renumbers if a farm is ahead, as when an old disk image has been put back.
// The farm's number is only compared, so no farm can choose the fleet's numbers.
func (s *session) overtake(version int) error {
	if config := s.Config(); config == nil || version <= config.Version {
		return nil
	}
	return s.changeLineage(s.ctx, func(b *archive.Batch, old *lineage, config *records.Config) error {
		now := sample.Now()
		if config.Version < version && version < floorAt(now) && (old == nil || old.At == 0 || now-old.At > renumberEvery) {
			s.renumber(b, config)
		}
		return nil
	})
}

func (h *HQ) changeLineage(ctx context.Context, change func(*archive.Batch, *lineage, *records.Config) error) error {
	return h.update(ctx, func(b *archive.Batch) error {
		old, err := index.Get[lineage](h.archive, index.Lineage.Key())
		config, configErr := h.readConfig()
		if err := errors.Join(err, configErr); err != nil {
			return err
		}
		b.If, b.Vital = append(b.If, old.Unchanged()), true // A machine does no work before noticeRestore.
		return change(b, old.Value, config)
	})
}

// renumber gives the configuration, its catalogue and its rules versions that nobody has used.
func (h *HQ) renumber(b *archive.Batch, config *records.Config) {
	now := sample.Now()
	floor := max(floorAt(now), config.Version+1)
	putEdit(b, config, newVersions(config, "restore", func(int) int { return floor }), floor)
	life := h.lifeNow()
	life.At, life.Had, life.Floor = now, config.Version, floor
	index.Set(b, index.Lineage.Key(), life)
}

// restoredLately tells an alert that a restore has lost from one that retention has deleted.
func (h *HQ) restoredLately() bool {
	v := h.view()
	return v != nil && v.lineage.At != 0 && sample.Now()-v.lineage.At < lossShown
}

// losses tells, in plain words, of the farms that ran changes which headquarters has lost.
func (v *view) losses(now sample.Time) []string {
	var out []string
	for _, id := range slices.Sorted(maps.Keys(v.farms)) {
		const ran = "farm %d had version %d of the rules, catalogue and users, which headquarters has lost, as after a restore. "
		switch f := v.farms[id]; {
		case f.Clash != "":
			out = append(out, f.Clash)
		case f.Lost == 0:
		case v.hasLostFarm(id, f):
			out = append(out, fmt.Sprintf(ran+"It keeps that, and the samples of its snapshots, until the catalogue here has the farm", id, f.Lost))
		case f.Config == f.Lost || now-f.LostAt < lossShown:
			out = append(out, fmt.Sprintf(ran+"It goes back to what headquarters has: "+records.LostChangesAdvice, id, f.Lost))
		}
	}
	return out
}
