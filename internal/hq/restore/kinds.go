package restore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Samples are kept by a kind's id and a place in its set. Both are counted up, so after a restore
// only the farms know which have been given out.

// lostKinds returns a farm's kinds, unless its catalogue is one that headquarters has.
func lostKinds(from index.Reader, said *records.Recital) ([]catalog.Kind, error) {
	own, err := index.Get[catalog.Catalog](from, index.Catalogs.Key(uint64(said.Catalog.Version)))
	if err == nil && (own.Value == nil || records.PrintOf(own.Value) != said.Catalog) {
		return said.Kinds, nil
	}
	return nil, err
}

// noteLostMembers keeps the tags of the sets that are larger at a farm.
func noteLostMembers(from index.Reader, b *archive.Batch, ours, theirs []catalog.Kind) error {
	for i := range theirs {
		tags := theirs[i].Tags
		if len(tags) <= ours[i].Places() {
			continue
		}
		old, err := index.Get[[]string](from, index.LostMembers.Key(uint64(i)))
		if err != nil {
			return err
		}
		if old.Value == nil || len(*old.Value) < len(tags) {
			b.If = append(b.If, old.Unchanged())
			index.Set(b, old.Key, tags)
		}
	}
	return nil
}

// KeepsLostMembers refuses a set that grows with another tag in a lost member's place.
func KeepsLostMembers(from index.Reader, old, next *catalog.Catalog) error {
	sets, err := index.All[[]string](from, index.LostMembers.Range())
	for _, set := range sets {
		id, lost := int(index.Number(set.Key)), *set.Value
		if id >= min(len(old.Kinds), len(next.Kinds)) {
			continue
		}
		kind := &next.Kinds[id]
		for place := old.Kinds[id].Count; place < min(len(lost), len(kind.Tags)); place++ {
			if !strings.EqualFold(kind.Tags[place], lost[place]) {
				return fmt.Errorf("%w: the tag %q would take on the past of %q, which %q had in that place until headquarters was restored: keep that one there, and add new ones after it",
					model.ErrRefused, kind.Tags[place], lost[place], kind.Name)
			}
		}
	}
	return err
}

// MayAddSensors refuses new sensors while a farm may know their ids from before a restore. A farm
// that stays away can't hold that up for ever: it is compared when it comes.
func (l Lineage) MayAddSensors(old, next *catalog.Catalog, known map[int]*index.Farm) error {
	if !l.Lately(sample.Now()) {
		return nil
	}
	if slices.EqualFunc(old.Kinds, next.Kinds, func(was, is catalog.Kind) bool { return was.Places() == is.Places() }) {
		return nil
	}
	var farms []int
	for id, farm := range known {
		if next.Farm(id) != nil && farm.Compared != l.Floor {
			farms = append(farms, id)
		}
	}
	if farms == nil {
		return nil
	}
	slices.Sort(farms)
	return fmt.Errorf("%w: headquarters was restored, and has not heard which sensors %s had since the backup, so a new one could get the id of one of those. "+
		"Try again once the link is up, and the edges run this release, or after %s", model.ErrRefused, api.Numbered("farm", farms), (l.At + lossShown).UTC().Format(time.DateTime+" UTC"))
}
