package model

import (
	"slices"
	"strings"
)

// RecordSet holds Records in memory, sorted by key, as part of a ledger's state.
// records.Marshal encodes it. The zero value is empty, and the caller does the locking.
type RecordSet []Record

// Find returns where a key is, or would be, and whether it is there.
func (s RecordSet) Find(key string) (int, bool) {
	return slices.BinarySearchFunc(s, key, func(r Record, key string) int { return strings.Compare(r.Key, key) })
}

// Apply does what Records.Write asks.
func (s *RecordSet) Apply(records []Record) {
	for _, r := range records {
		if _, found := s.Find(r.Key); found && r.New {
			return
		}
	}
	for _, r := range records {
		r.New = false
		switch i, found := s.Find(r.Key); {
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
	lo, _ := s.Find(from)
	hi, _ := s.Find(to)
	return slices.Clone(s[lo:max(lo, min(hi, lo+limit))])
}
