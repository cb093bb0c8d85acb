// Package restore is what headquarters does when it or a farm has gone back in time, by a backup, a
// disk image or a new ledger. It finds out what either end has lost, and gives out numbers that mean
// nothing else at any farm.
//
// It reads the archive and fills batches. The caller stores those, and talks to the farms.
package restore

import (
	"time"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	// lossShown is how long health tells of changes that a restore undid at a farm,
	// and how long farms are asked for the alerts that it lost.
	lossShown = 7 * 24 * sample.Hour
	// renumberEvery bounds how often farms can make headquarters renumber.
	renumberEvery = sample.Hour
)

// Lineage tells one life of the archive from the next. After a restore, farms may have
// used versions and rule ids that the backup lacks. So all numbering goes on from a floor
// that is taken from the clock, and none of those gets a second meaning.
type Lineage struct {
	Incarnation uint64
	Authority   string `cbor:",omitempty"` // A digest of the key of the fleet's authority.
	// Heard is when the archive last heard from a farm, if that was before it went back.
	Heard sample.Time `cbor:"-"`
	// The latest renumbering took the configuration from version Had to Floor.
	At         sample.Time `cbor:",omitempty"`
	Had, Floor int         `cbor:",omitempty"`
}

// Lately tells an alert that a restore has lost from one that retention has deleted.
func (l Lineage) Lately(now sample.Time) bool { return l.At != 0 && now-l.At < lossShown }

// Lost reports whether a version of the configuration is one that headquarters no longer has.
func (l Lineage) Lost(config *records.Config, version int) bool {
	return version > config.Version || l.Had < version && version < l.Floor
}

// Notice renumbers if the archive's life is not the one that it has on record.
func Notice(b *archive.Batch, old *Lineage, life Lineage, config *records.Config, policy *model.Policy, self Machine) error {
	switch {
	case old == nil:
		index.Set(b, index.Lineage.Key(), life)
	case old.Incarnation != life.Incarnation:
		renumber(b, life, config)
		doubtPolicy(policy)
		return doubtAccess(b, config, self, old.Authority != "" && old.Authority != life.Authority)
	case old.Authority == "" && life.Authority != "":
		old.Authority = life.Authority
		index.Set(b, index.Lineage.Key(), old)
	}
	return nil
}

// Overtake renumbers if a farm is ahead, as when an old disk image has been put back.
// The farm's number is only compared, so no farm can choose the fleet's numbers.
func Overtake(b *archive.Batch, old *Lineage, life Lineage, config *records.Config, version int) {
	now := sample.Now()
	if config.Version < version && version < floorAt(now) && (old == nil || old.At == 0 || now-old.At > renumberEvery) {
		renumber(b, life, config)
	}
}

// floorAt counts seconds, so it outruns any real rate of edits, and fits 32 bits until 2068.
func floorAt(now sample.Time) int {
	return int(now.UTC().Sub(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)) / time.Second)
}

// renumber gives the configuration, its catalogue and its rules versions that nobody has used.
func renumber(b *archive.Batch, life Lineage, config *records.Config) {
	now := sample.Now()
	floor := max(floorAt(now), config.Version+1)
	e := newVersions(config, "restore", func(int) int { return floor })
	for i := range e.Rules {
		e.Rules[i].LostAfter = max(life.Heard, 1)
	}
	index.PutEdit(b, config, e, floor)
	life.At, life.Had, life.Floor = now, config.Version, floor
	index.Set(b, index.Lineage.Key(), life)
}

// reissue gives the configuration, its catalogue and its rules their next versions, with the same content.
func reissue(b *archive.Batch, config *records.Config) {
	index.PutEdit(b, config, newVersions(config, "headquarters", func(version int) int { return version + 1 }), config.Version+1)
}

// newVersions returns an edit that changes only the versions of the catalogue and of every rule.
func newVersions(config *records.Config, by string, next func(version int) int) model.Edit {
	e := model.Edit{Catalog: new(*config.Catalog)}
	e.Catalog.Version = next(e.Catalog.Version)
	for _, rule := range config.Rules {
		rule.Version, rule.Catalog = next(rule.Version), e.Catalog.Version
		e.Rules = append(e.Rules, model.RuleChange{Rule: rule, What: model.RuleRechecked, By: by, At: sample.Now()})
	}
	return e
}
