package hq

import (
	"bytes"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// coverageOf returns what a farm has said of its rules, which the caller must not change.
func (h *HQ) coverageOf(v *view, farm int) ([]records.RuleStatus, error) {
	key := index.Coverage.Key(uint64(farm))
	raw, found, err := h.archive.Get(key)
	if !found {
		return nil, err
	}
	last, _ := h.coverage.Load(farm)
	record, _ := last.(index.Record[[]records.RuleStatus])
	if !bytes.Equal(record.Raw, raw) {
		if record, err = index.Decode[[]records.RuleStatus](key, raw); err != nil {
			return nil, err
		}
		h.coverage.Store(farm, record)
	}
	hasLeft := func(r records.RuleStatus) bool {
		rule := v.issue.rules()[r.Rule]
		return rule == nil || rule.Version != r.Version && len(rule.Plan.Watched(v.config.Catalog, farm)) == 0
	}
	statuses := *record.Value
	if v.farms[farm].Config >= v.config.Version && slices.ContainsFunc(statuses, hasLeft) {
		statuses = slices.DeleteFunc(slices.Clone(statuses), hasLeft)
	}
	return statuses, nil
}
