package catalog

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// bid is a row's claim to an earlier kind's id. The lowest rank wins.
type bid struct {
	row  int
	old  *Kind
	rank []int
}

// match finds for each row the earlier kind that it continues, or nil. Kinds in use, which gateways may be sending, are given out
// before dropped ones, and by their own names first. Then each goes to a model that had it, and to the row that changes it least.
func (im *importer) match(previous *Catalog) []*Kind {
	byName := map[string][]*Kind{}
	for i := range previous.Kinds {
		k := &previous.Kinds[i]
		for _, name := range append(k.wholeNames(), k.Tags...) {
			byName[Fold(name)] = append(byName[Fold(name)], k)
		}
	}
	var bids []bid
	inUse, rowsOf := sample.KindsOf(previous.InUse()...), im.rowsByName()
	for i := range im.rows {
		r, seen := &im.rows[i], map[*Kind]bool{}
		for _, name := range append(r.wholeNames(), r.Tags...) {
			for _, old := range byName[Fold(name)] {
				if !seen[old] && r.continues(old) && !im.partsWith(r, old, rowsOf) {
					bids = append(bids, bid{i, old, []int{
						demerit(!inUse.Has(old.ID)), demerit(Fold(old.Name) != Fold(r.Name)), demerit(!im.hasHad(r, previous, old.ID)),
						max(0, old.Count-r.Count), demerit(old.Component != r.Component), demerit(old.Count != r.Count),
					}})
				}
				seen[old] = true
			}
		}
	}
	slices.SortStableFunc(bids, func(a, b bid) int { return cmp.Or(slices.Compare(a.rank, b.rank), a.row-b.row) })
	matches, taken := make([]*Kind, len(im.rows)), map[*Kind]bool{}
	for _, b := range bids {
		if matches[b.row] == nil && !taken[b.old] {
			matches[b.row], taken[b.old] = b.old, true
		}
	}
	return matches
}

func demerit(applies bool) int {
	if applies {
		return 1
	}
	return 0
}

// rowsByName finds rows by their folded names and tags.
func (im *importer) rowsByName() map[string][]*sensorRow {
	rows := map[string][]*sensorRow{}
	for i := range im.rows {
		for _, name := range append(im.rows[i].wholeNames(), im.rows[i].Tags...) {
			rows[Fold(name)] = append(rows[Fold(name)], &im.rows[i])
		}
	}
	return rows
}

// partsWith reports whether a sensor that a row leaves out goes on in another row of one of its models.
// That is not retired, and its past can follow it only from an id that the model gives up.
func (im *importer) partsWith(r *sensorRow, old *Kind, rowsOf map[string][]*sensorRow) bool {
	for place := r.Count; place < old.Count; place++ {
		for _, other := range slices.Concat(rowsOf[Fold(old.TagAt(place))], rowsOf[Fold(old.SensorName(place))]) {
			if im.anyModel(func(m int) bool { return im.isOf(r, m) && im.isOf(other, m) }) {
				return true
			}
		}
	}
	return false
}

// hasHad reports whether one of a row's models had a kind in an earlier version.
func (im *importer) hasHad(r *sensorRow, previous *Catalog, kind sample.KindID) bool {
	return slices.ContainsFunc(previous.Models, func(was Model) bool {
		_, had := slices.BinarySearch(was.Kinds, kind)
		return had && im.anyModel(func(m int) bool { return im.isOf(r, m) && Fold(im.cat.Models[m].Name) == Fold(was.Name) })
	})
}

func (im *importer) anyModel(test func(model int) bool) bool {
	for m := range im.cat.Models {
		if test(m) {
			return true
		}
	}
	return false
}
