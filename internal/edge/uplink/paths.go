package uplink

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// linksOf returns the health of the links that the settings name, by name.
func linksOf(conn satlink.Conn) (links []records.LinkHealth) {
	for _, p := range conn.Paths() {
		link := records.LinkHealth{Name: p.Name, Up: p.Up, Metered: p.Metered}
		if p.Up {
			link.Bits, link.RoundTrip = p.Bits, sample.Time(p.RoundTrip)
		}
		if p.Name != "" {
			links = append(links, link)
		}
	}
	slices.SortFunc(links, func(a, b records.LinkHealth) int { return cmp.Compare(a.Name, b.Name) })
	return links
}
