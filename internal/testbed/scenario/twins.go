package scenario

import (
	"context"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/launch"
)

// declareTwins gives each generator's gateway a record that says so. Its certificate was not made by headquarters, so a token names it.
func (r *Run) declareTwins(ctx context.Context) error {
	for _, n := range r.Layout.Find(launch.Generator, 0) {
		_, err := r.HQ.AddToken(ctx, api.Token{Name: n.Name + "-token", Role: api.Gateway, Farm: n.Farm, Gateway: n.Name})
		if err == nil {
			_, err = r.HQ.ChangeGateway(ctx, api.GatewayRecord{Farm: n.Farm, Name: n.Name, Twin: api.TwinYes})
		}
		if err != nil && r.Layout.Engine != "" {
			r.say("That engine takes no declaration of twins, and runs without: %v", err)
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
