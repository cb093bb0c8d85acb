package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func handoverCommand() *cobra.Command {
	var shift time.Duration
	cmd := Command("handover", "Show what is down, active, shelved and not watched", cobra.NoArgs, func(s *Session) error {
		if shift <= 0 {
			return errors.New("a shift has a length, such as 8h")
		}
		node, err := s.Node(s.Ctx)
		if err != nil {
			return err
		}
		h, err := s.Handover(s.Ctx, node.Now-api.Time(shift))
		return s.show(h, err, func() { s.handover(&h) })
	})
	cmd.Flags().DurationVar(&shift, "shift", 12*time.Hour, "how far back to look for alerts that ended unacknowledged")
	return cmd
}

func (s *Session) handover(h *api.Handover) {
	s.say("Handover at %s\n\nOutages:", when(h.Now))
	if s.outages(h.Outages); len(h.Outages) == 0 {
		s.say("None.")
	}
	s.alertGroups("Active", h.Active)
	s.alertGroups("Ended unacknowledged, since "+when(h.MissedSince), h.Missed)
	if h.MoreMissed != nil {
		s.say("There are more on %s.", api.Numbered("farm", h.MoreMissed))
	}
	s.say("\nShelves:")
	s.shelves(h.Shelves)
	if len(h.Shelved) > 0 {
		s.alertGroups("Active under a shelf", h.Shelved)
	}
	s.say("\nNot watched:")
	columns(s, h.Unwatched, "Every turbine is watched by all its rules.", "WHERE|BY|WHY", func(u *api.Unwatched) []any {
		const mostNames = 3
		var names []string
		for _, rule := range u.Rules[:min(len(u.Rules), mostNames)] {
			names = append(names, rule.Name)
		}
		if more := len(u.Rules) - mostNames; more > 0 {
			names = append(names, fmt.Sprintf("and %d more", more))
		}
		return []any{farmAndTurbines(u.Farm, u.Turbines), cmp.Or(strings.Join(names, "; "), "any rule"), u.Reason}
	})
}

func farmAndTurbines(farm int, turbines []int) string {
	switch {
	case farm == 0:
		return "every farm"
	case len(turbines) == 0:
		return fmt.Sprint("farm ", farm)
	}
	return fmt.Sprintf("farm %d, %s", farm, api.Numbered("turbine", turbines))
}

func placeOf(o *api.Outage) string {
	if o.Farm == 0 {
		return "headquarters"
	}
	return fmt.Sprint("farm ", o.Farm)
}

func (s *Session) outages(all []api.Outage) {
	for i := range all {
		o, since := &all[i], ""
		if o.Since != 0 {
			since = ", since " + when(o.Since)
		}
		s.say("%s%s: %s\n%s", placeOf(o), since, o.What, indent("Next: "+o.Next))
	}
}

// whatToDo says each thing to do once, with all the places that need it.
func (s *Session) whatToDo(all []api.Outage) {
	var steps []string
	places := map[string][]string{}
	for i := range all {
		o := &all[i]
		if places[o.Next] == nil {
			steps = append(steps, o.Next)
		}
		if !slices.Contains(places[o.Next], placeOf(o)) {
			places[o.Next] = append(places[o.Next], placeOf(o))
		}
	}
	for i, step := range steps {
		steps[i] = strings.Join(places[step], ", ") + ": " + step
	}
	if steps != nil {
		s.say("\nWhat to do:\n%s", indent(strings.Join(steps, "\n")))
	}
}

func (s *Session) alertGroups(title string, groups []api.AlertGroup) {
	s.say("\n%s:", title)
	columns(s, groups, "None that this machine knows of.", "SEVERITY|SINCE|WHERE|RULE|ALERTS|UNACKNOWLEDGED|FIRST|LAST NOTE", func(g *api.AlertGroup) []any {
		var note string
		if g.Note != nil {
			note = g.Note.By + ": " + g.Note.Note
		}
		count := fmt.Sprint(g.Count)
		if g.Provisional > 0 {
			count += fmt.Sprintf(", %d provisional", g.Provisional)
		}
		return []any{g.First.Severity, when(g.Since), farmAndTurbines(g.First.Farm, g.Turbines), cmp.Or(g.First.RuleName, fmt.Sprint("rule ", g.First.Rule)), count, g.Unacked, g.First.ID, note}
	})
}
