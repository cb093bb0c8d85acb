package edge

import (
	"context"

	"github.com/windsnap/windsnap/internal/net/enrol"
)

// keepCredentials renews the edge's certificate and follows revocations, until ctx ends.
func (e *Edge) keepCredentials(ctx context.Context) {
	enrol.Keeper{
		Creds: e.opts.Creds, Data: e.opts.Settings.Data, HQ: e.opts.Settings.AllHQ(), Config: e.replica.config.Load, Log: e.opts.Log,
		Members: e.addresses, Leader: e.ledger.Leader, LinkUp: func(ctx context.Context) bool { return e.survey(ctx).LinkUp },
	}.Run(ctx)
}
