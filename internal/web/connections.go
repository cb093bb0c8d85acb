package web

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func connectionsOf(list []records.Connection) (out []api.Connection) {
	for _, c := range list {
		out = append(out, api.Connection(c))
	}
	return out
}

func troublesOf(t *records.Troubles) *api.Troubles {
	if t == nil {
		return nil
	}
	return &api.Troubles{Turbines: t.Turbines, Examples: connectionsOf(t.Examples)}
}
