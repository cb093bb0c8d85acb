package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// FormerCatalogs returns, oldest first, the earlier catalogues by which rules still judge late input.
func (s *State) FormerCatalogs() (list []catalog.Former) {
	ends := map[int]sample.Time{}
	for _, line := range s.Lines {
		end := line.Span.To
		for _, w := range slices.Backward(line.Watches) {
			version := s.Rules[w.ID].Catalog
			if version != s.Catalog().Version && end > s.Now-LateLimit {
				ends[version] = max(ends[version], end)
			}
			end = w.From
		}
	}
	for _, version := range slices.Sorted(maps.Keys(ends)) {
		if ends[version] != sample.Forever {
			list = append(list, catalog.Former{Catalog: s.Catalogs[version], Through: ends[version]})
		}
	}
	return list
}
