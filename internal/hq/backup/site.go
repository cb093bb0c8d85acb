package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
)

// site tells apart two headquarters of one fleet, such as one that has been restored and the one that it replaces.
type site struct {
	Incarnation uint64
	Heard       sample.Time // From any farm, for the last time.
	Floor       int         // That of restore.Lineage, which each restore raises.
	HasPast     bool
	Count       int `cbor:",omitempty"` // Of the backups that it has begun to store. A disk image lacks the later ones.
	hasBackedUp bool
	counted     archive.Condition // That Count is still the archive's.
}

func siteOf(a *archive.Archive) (s site, err error) {
	s.Incarnation = a.Incarnation()
	s.HasPast, err = a.HasPast()
	farms, farmsErr := index.All[index.Farm](a, index.Farms.Range())
	for _, farm := range farms {
		s.Heard = max(s.Heard, farm.Value.LastContact)
	}
	lineage, lineageErr := index.Get[restore.Lineage](a, index.Lineage.Key())
	if lineage.Value != nil {
		s.Floor = lineage.Value.Floor
	}
	last, lastErr := Last(a)
	s.hasBackedUp = last != 0
	count, countErr := index.Get[int](a, countKey)
	if s.counted = count.Unchanged(); count.Value != nil {
		s.Count = *count.Value
	}
	return s, errors.Join(err, lastErr, farmsErr, lineageErr, countErr)
}

// countKey is apart from progress, which release 0.6.0 would write without it.
var countKey = index.Backups.Named("count")

// countBackup must come before that backup can be found in the bucket. It fails if another machine has counted one meanwhile.
func (s *site) countBackup(ctx context.Context, a *archive.Archive) error {
	s.Count++
	b := archive.Batch{If: []archive.Condition{s.counted}, Vital: true}
	index.Set(&b, countKey, s.Count)
	_, err := a.Write(ctx, &b)
	return err
}

// mayFollow refuses to let a site's backup pass for newer than those in the bucket. That belongs to the site which the farms go to.
func (s site) mayFollow(earlier []site) error {
	hasBeenHere := slices.ContainsFunc(earlier, func(other site) bool { return other.Incarnation == s.Incarnation })
	for _, other := range earlier {
		if other.Heard > sample.Now()+sample.Hour { // One of the two clocks is wrong, so the floors decide.
			other.Heard = s.Heard
		}
		switch {
		case other.Incarnation == s.Incarnation && other.Count > s.Count:
			return errors.New("it holds backups that are later than this headquarters' disk, as after a disk image. Restore the last of those, or else name another folder in url")
		case other.Incarnation == s.Incarnation:
		case other.Incarnation == 0 && s.hasBackedUp: // Release 0.4.0 named no site.
		case !s.HasPast && !hasBeenHere, cmp.Or(cmp.Compare(other.Heard, s.Heard), cmp.Compare(other.Floor, s.Floor)) > 0:
			return errors.New("it holds backups of another headquarters of this fleet, which this one does not go on from. If that has replaced this one, stop this one. Otherwise name another folder in url")
		}
	}
	return nil
}
