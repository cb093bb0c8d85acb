package launch

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/api"
)

// DeclareTwins gives each generator's gateway a record that says so, if the fleet has twins.
func (l *Layout) DeclareTwins(ctx context.Context) error {
	if !l.Fleet.Twin {
		return nil
	}
	hq, err := l.API(l.Find(HQ, 0)...)
	if err != nil {
		return err
	}
	defer hq.Close()
	known, err := hq.Gateways(ctx)
	if err != nil {
		return err
	}
	for _, n := range l.Find(Generator, 0) {
		// Its certificate was not made by headquarters, so a token names it. A kept run has that.
		if !slices.ContainsFunc(known, func(g api.GatewayRecord) bool { return g.Farm == n.Farm && g.Name == n.Name }) {
			if _, err := hq.AddToken(ctx, api.Token{Name: n.Name + "-token", Role: api.Gateway, Farm: n.Farm, Gateway: n.Name}); err != nil {
				return err
			}
		}
		if _, err := hq.ChangeGateway(ctx, api.GatewayRecord{Farm: n.Farm, Name: n.Name, Twin: api.TwinYes}); err != nil {
			return err
		}
	}
	return nil
}
