package web

import (
	"slices"
	"strings"
)

// RecordSet holds Records in memory, sorted by key, as part of a ledger's state.
// report.Marshal encodes it. The zero value is empty, and the caller does the locking.
type RecordSet []Record

func (s RecordSet) find(key string) (int, bool) {
	return slices.BinarySearchFunc(s, key, func(r Record, key string) int { return strings.Compare(r.Key, key) })
}

// Apply does what Records.Write asks.
func (s *RecordSet) Apply(records []Record) {
	for _, r := range records {
		if _, found := s.find(r.Key); found && r.New {
			return
		}
	}
	for _, r := range records {
		r.New = false
		switch i, found := s.find(r.Key); {
		case found && len(r.Value) == 0:
			*s = slices.Delete(*s, i, i+1)
		case found:
			(*s)[i] = r
		case len(r.Value) > 0:
			*s = slices.Insert(*s, i, r)
		}
	}
}

// Scan does what Records.Scan asks.
func (s RecordSet) Scan(from, to string, limit int) []Record {
	lo, _ := s.find(from)
	hi, _ := s.find(to)
	return slices.Clone(s[lo:max(lo, min(hi, lo+limit))])
}
