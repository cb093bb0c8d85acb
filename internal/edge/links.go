package edge

import (
	"context"
	"net/netip"
	"slices"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge/uplink"
	"github.com/windsnap/windsnap/internal/net/satlink"
)

// overLinks returns a dialer whose connections have a path over each link in the settings.
func overLinks(set *settings.Edge, dial uplink.Dialer) uplink.Dialer {
	all := set.AllHQ()
	paths := make([][]satlink.Path, len(all))
	for _, l := range set.Links {
		from, _ := netip.ParseAddr(l.From) // It is valid or empty.
		turns := satlink.NewTurns(l.Mbps * 1e6)
		for i, to := range set.Over(l) {
			paths[i] = append(paths[i], satlink.Path{Name: l.Name, From: from, To: to, MaxBits: l.Mbps * 1e6, Turns: turns, Metered: l.Metered})
		}
	}
	return func(ctx context.Context, addr string, opts satlink.Options) (satlink.Conn, error) {
		if i := slices.Index(all, addr); i >= 0 {
			opts.Paths = paths[i]
		}
		return dial(ctx, addr, opts)
	}
}
