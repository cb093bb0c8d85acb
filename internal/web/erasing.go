package web

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// leastUnaskedMB is above any number of gigabytes that is typed for megabytes.
const leastUnaskedMB = 1000

// askIfErasing refuses a lower budget that would erase samples, or is too small to keep any for long. Edges go back from
// settings that they can't work with, but what a trial has erased stays gone.
func (k keptSettings) askIfErasing(next settings.Farm) error {
	old, _ := settings.ReadFarm(k.inForce().Text)
	edges := k.farm.Health.Edges
	if len(edges) == 0 {
		edges = []records.EdgeHealth{{}}
	}
	var questions []string
	ask := func(key string, was, is *int64, edge string, holds int64) {
		var question string
		switch {
		case is == nil || was != nil && *is >= *was:
			return
		case *is < holds/1e6:
			question = fmt.Sprintf("%s = %d would erase about %s of the %s that %s keeps under it.", key, *is, api.Size(holds-*is*1e6), api.Size(holds), edge)
		case *is < leastUnaskedMB:
			question = fmt.Sprintf("%s = %d would have edges erase all but %d MB of what they keep under it.", key, *is, *is)
		}
		if question != "" && !slices.Contains(questions, question) {
			questions = append(questions, question)
		}
	}
	for i := range edges {
		edge := &edges[i]
		wasHold, wasOutbox := old.Budgets(edge.Name)
		hold, outbox := next.Budgets(edge.Name)
		ask("hold_mb", wasHold, hold, edge.Name, edge.HoldBytes)
		ask("outbox_mb", wasOutbox, outbox, edge.Name, edge.OutboxBytes)
	}
	if questions == nil {
		return nil
	}
	return serve.Refusal(http.StatusUnprocessableEntity, api.CodeNeedsConfirm, "%s These budgets are in megabytes, and no change brings erased samples back", strings.Join(questions, " "))
}
