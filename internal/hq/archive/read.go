package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrDropped means that a piece was deleted after its Head was read.
var ErrDropped = errors.New("the samples have been deleted")

// read runs f on the index of a machine that has caught up.
func (a *Archive) read(f func(*pebble.DB) error) error {
	if !a.group.Ready() {
		return ErrNotReady
	}
	return a.use(f)
}

// Get returns a key's value.
func (a *Archive) Get(key []byte) (value []byte, found bool, err error) {
	if !a.group.Ready() {
		return nil, false, ErrNotReady
	}
	err = a.useIndex(func(ix *index) (err error) {
		value, found, err = ix.get(key)
		return err
	})
	return slices.Clone(value), found, err
}

// Scan visits a range in rising order, as it stood at one moment, until visit returns
// false. The slices are valid only during the visit.
func (a *Archive) Scan(r Range, visit func(key, value []byte) bool) error {
	return a.scan(r, false, visit)
}

// ScanBack is Scan in falling order.
func (a *Archive) ScanBack(r Range, visit func(key, value []byte) bool) error {
	return a.scan(r, true, visit)
}

func (a *Archive) scan(r Range, back bool, visit func(key, value []byte) bool) error {
	return a.read(func(db *pebble.DB) error {
		return scan(db, userRange(r), back, func(key, value []byte) bool { return visit(key[1:], value) })
	})
}

// Groups lists the groups of which a farm has pieces, by turbine and kind.
func (a *Archive) Groups(farm int) (groups []sample.Group, err error) {
	err = a.read(func(db *pebble.DB) error {
		keys := Prefix(farmPrefix(farm))
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: keys.From, UpperBound: keys.To})
		if err != nil {
			return err
		}
		for ok := it.First(); ok; {
			g := groupOfKey(it.Key()[len(keys.From):])
			groups = append(groups, g)
			ok = it.SeekGE(append(groupPrefix(farm, g), long+1))
		}
		return it.Close()
	})
	slices.SortFunc(groups, func(a, b sample.Group) int {
		return cmp.Or(cmp.Compare(a.Turbine, b.Turbine), cmp.Compare(a.Kind, b.Kind))
	})
	return groups, err
}

// Heads lists a group's pieces that overlap a span, the oldest write first.
func (a *Archive) Heads(farm int, g sample.Group, span sample.Span) (heads []Head, err error) {
	err = a.read(func(db *pebble.DB) (err error) {
		heads, err = readHeads(db, farm, g, span)
		return err
	})
	return heads, err
}

// Holdings lists, for each group, what is filled within the wanted spans.
func (a *Archive) Holdings(farm int, wanted sample.Spans) (*records.Holdings, error) {
	all := &records.Holdings{Of: wanted}
	if len(wanted) == 0 {
		return all, nil
	}
	groups, err := a.Groups(farm)
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		heads, err := a.Heads(farm, g, wanted[0].Hull(wanted[len(wanted)-1]))
		if err != nil {
			return nil, err
		}
		have := records.Have{Group: g}
		var seams []records.Seam
		var undated []records.Gap
		for _, h := range heads {
			filled := h.Filled()
			for _, s := range filled {
				have.Spans = have.Spans.Union(wanted.Clip(s))
			}
			seams = slices.DeleteFunc(seams, func(s records.Seam) bool { return filled.Meets(s.Span) })
			seams, undated = append(seams, h.Seams()...), h.Undates(undated)
		}
		for _, gap := range records.CutGaps(undated, have.Spans) {
			all.Undated = append(all.Undated, records.Undated{Group: g, Gap: gap})
		}
		if len(have.Spans) > 0 {
			all.Have = append(all.Have, have)
			all.Seams = append(all.Seams, slices.DeleteFunc(seams, func(s records.Seam) bool { return have.Spans.Meets(s.Border) })...)
		}
	}
	return all, nil
}

// Load returns a piece with its data: from another machine, if this one's copy is
// damaged or missing.
func (a *Archive) Load(ctx context.Context, h Head) (records.Piece, error) {
	e := &entry{h.key, pieceRow{Place: h.place, Gaps: h.Gaps, Summary: h.Summary}}
	for e.Place.Size > 0 {
		if h.Data = e.dataIn(a.packs.read(e.Place), e.Place); h.Data != nil {
			break
		}
		var row pieceRow
		var found bool
		err := a.use(func(db *pebble.DB) (err error) { found, err = get(db, h.key, &row); return err })
		if err != nil {
			return records.Piece{}, err
		} else if !found {
			return records.Piece{}, ErrDropped
		} else if row.Place != e.Place {
			e.Place = row.Place
			continue
		}
		a.suspect(e.Place.Pack)
		if h.Data, err = a.peers.finder()(ctx, e); h.Data == nil {
			return records.Piece{}, cmp.Or(err, fmt.Errorf("read pack %s: %w", e.Place.Pack, ErrDamaged))
		}
		break
	}
	return h.Piece, nil
}
