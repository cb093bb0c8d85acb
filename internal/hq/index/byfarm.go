package index

import (
	"slices"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ByFarm returns the ids in a list, oldest first. It reads no row.
func ByFarm(from Reader, list Term) (map[int][]records.AlertID, error) {
	ids := map[int][]records.AlertID{}
	return ids, from.Scan(archive.Prefix(list.prefix()), func(key, value []byte) bool {
		f, _ := decodeFacts(value)
		farm := f[farmFact]
		ids[farm] = append(ids[farm], positionOf(key).ID)
		return true
	})
}

// GetRows reads those of some alerts that are still stored.
func GetRows(from Reader, ids []records.AlertID) (rows []Record[Row], err error) {
	for _, id := range ids {
		row, err := GetRow(from, id)
		if err != nil {
			return nil, err
		}
		if row.Value != nil {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// SharedList gives each farm its part of a list. Those that ask together share one pass, which began after they asked.
type SharedList struct {
	list  Term
	begun atomic.Uint64
	last  chan pass // Whoever has taken it may make the next.
}

type pass struct {
	number uint64
	ids    map[int][]records.AlertID
	err    error
}

// Share returns a SharedList.
func Share(list Term) *SharedList {
	s := &SharedList{list: list, last: make(chan pass, 1)}
	s.last <- pass{}
	return s
}

// Of returns a farm's ids, oldest first.
func (s *SharedList) Of(from Reader, farm int) ([]records.AlertID, error) {
	asked := s.begun.Load()
	p := <-s.last
	defer func() { s.last <- p }()
	if p.number <= asked {
		p.number = s.begun.Add(1)
		p.ids, p.err = ByFarm(from, s.list)
	}
	return slices.Clone(p.ids[farm]), p.err
}
