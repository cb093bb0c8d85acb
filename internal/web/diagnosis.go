package web

import (
	"context"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func sensorsOf(cat *catalog.Catalog, farm *catalog.Farm) (count int) {
	for i := range farm.Turbines {
		for k := range cat.Kinds {
			if kind := &cat.Kinds[k]; cat.Has(&farm.Turbines[i], kind.ID) {
				count += kind.Count
			}
		}
	}
	return count
}

// longestRuleWait is, in seconds, a little more than any rule waits for a gateway.
const longestRuleWait = 35

// diagnose says whether a farm is alerting, and what is wrong with it. It says yes only on evidence.
func (s *Server) diagnose(f *api.Farm, health *records.Health, isBehind bool) {
	live, ruleLag := 0, 0.0
	for _, edge := range f.Edges {
		if edge.State == "live" {
			live, ruleLag = live+1, max(ruleLag, edge.HorizonLag)
			f.SensorsSeen += edge.SensorsSeen
		}
	}
	problem := func(format string, args ...any) { f.Problems = append(f.Problems, fmt.Sprintf(format, args...)) }
	f.Alerting = api.AlertingUnknown
	switch {
	case s.HQ != nil && !f.LinkUp:
		problem("There is no link to the farm: either that is down, or half or more of its edge machines are. It may have alerts that are not shown, and changes made here wait.")
	case len(f.Edges) == 0:
		problem("The farm has not yet reported on its machines.")
	case 2*live <= len(f.Edges):
		problem("The farm has lost its quorum, with %d of %s in touch. Its alerts are provisional, and it may not hear every gateway.", live, api.Count(len(f.Edges), "edge machine"))
	case lacksDisks(health):
		problem("Too few of the farm's edge machines can write their disks. Its alerts are provisional, and a gateway that waits for its answers may get none.")
	case health.Unread > 0:
		problem("The farm is up to %.0f s behind what the gateways of %s are sending, so their alerts are that late. %s",
			health.UnreadFor.Seconds(), api.Count(health.Unread, "turbine"), outlook(health))
	case ruleLag > longestRuleWait:
		problem("The farm's slowest rule is %.0f s behind, so its alerts are that late.", ruleLag)
	case isBehind:
		problem("The link is up, but the farm may have alerts that have not crossed it yet, and so are not shown.")
	case f.SensorsSeen == 0:
		f.Alerting = api.AlertingNo
		problem("The farm hears no sensor, so only a rule about silence can fire.")
	default:
		f.Alerting = api.AlertingYes
	}
	switch {
	case s.HQ != nil || f.LinkUp:
	case len(f.Edges) > 0 && !slices.ContainsFunc(f.Edges, func(m api.Machine) bool { return m.Leader }):
		problem("With no leader, snapshots and changes of rules wait. The link to headquarters may be up, and carry alerts.")
	default:
		problem("There is no link to headquarters. Snapshots wait here.")
	}
}

// lacksDisks reports whether a farm's quorum is lost to disks that fail. Its ledger can't then say that their edges are down.
func lacksDisks(health *records.Health) bool {
	sound := 0
	for i := range health.Edges {
		if edge := &health.Edges[i]; edge.State != "down" && !edge.Voteless {
			sound++
		}
	}
	return 2*sound <= len(health.Edges) && slices.ContainsFunc(health.Edges, func(edge records.EdgeHealth) bool { return edge.Voteless })
}

// noteMessengers tells a lost quorum from a lost link, where an edge has sent an alert by itself since the farm's last contact.
func (s *Server) noteMessengers(ctx context.Context, farms []api.Farm) error {
	for i := range farms {
		f := &farms[i]
		if s.HQ == nil || f.LinkUp {
			continue
		}
		newest, err := s.Backend.Alerts(ctx, model.Query{Farm: f.ID, Limit: 1})
		if err != nil {
			return err
		}
		if len(newest) > 0 && newest[0].Snapshot == "" && api.Time(newest[0].Received) > f.LastContact {
			f.Problems = []string{fmt.Sprintf("Half or more of the farm's edge machines seem to be down, and not its link: one of them sent an alert by itself at %s. "+
				"Such alerts don't count as contact, and changes made here wait.", serve.UTC(newest[0].Received))}
		}
	}
	return nil
}
