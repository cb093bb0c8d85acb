package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func rulesTry() *cobra.Command {
	var req api.TryRequest
	var last, edited string
	cmd := Command("try 'TEXT'", "Say how often, and where, a rule would have fired in the past", cobra.MinimumNArgs(1), func(s *Session) error {
		if edited != "" {
			return s.tryOnVerdicts(edited)
		}
		length, ok := parseLength(last)
		if !ok && last != "" {
			return fmt.Errorf("--last is a length of time, such as 10m or 1h, and not %q", last)
		}
		req.Text, req.Seconds = strings.Join(s.Args, " "), length.Seconds()
		req.Trends = req.Trends || length > 24*time.Hour
		tried, err := s.TryRule(s.Ctx, req)
		return s.show(tried, err, func() { s.tried(&tried) })
	})
	cmd.Flags().IntVar(&req.Farm, "farm", 0, "the farm, if there are several; on trends, all by default")
	cmd.Flags().StringVar(&last, "last", "", "how far back to go: 1h by default, or 30d on trends")
	cmd.Flags().BoolVar(&req.Trends, "trends", false, "use ten-minute values, as over a day always does")
	cmd.Flags().StringVar(&edited, "verdicts-of", "", "try it instead on the snapshots of this `rule`'s reviewed alerts")
	cmd.MarkFlagsMutuallyExclusive("verdicts-of", "farm")
	cmd.MarkFlagsMutuallyExclusive("verdicts-of", "last")
	return cmd
}

// verdictOf gives a count only of what could be judged.
func verdictOf(tried *api.Tried) string {
	alerts, untested, possible, share := 0, 0, 0, 0.0
	for _, place := range tried.Places {
		if alerts, possible = alerts+place.Alerts, possible+place.Possible; place.Tested {
			share += place.InputShare
		} else {
			untested++
		}
	}
	past := fmt.Sprintf("farm %d", tried.Farm)
	if tried.Trends {
		past = map[bool]string{true: "every farm", false: past}[tried.Farm == 0] + "'s trends"
	}
	raised := fmt.Sprintf("On %s it would have raised %s.", past, api.Count(alerts, "alert"))
	if tried.Records {
		raised = fmt.Sprintf("On %s it would have saved %s.", past, api.Count(alerts, "recording"))
	}
	switch {
	case len(tried.Places) == 0:
		return fmt.Sprintf("It could not be tried on %s.", past)
	case untested == len(tried.Places):
		return fmt.Sprintf("It could not be tried on %s: there was too little to judge.", past)
	case untested > 0:
		raised += fmt.Sprintf(" It could not be tried on %d of %s.", untested, api.Count(len(tried.Places), "turbine"))
	}
	if share /= float64(len(tried.Places) - untested); tried.Trends && share < 0.99 {
		raised += fmt.Sprintf(" It had a result for only %d%% of that time.", int(100*share))
	}
	if possible > 0 {
		raised += fmt.Sprintf(" On samples, one was possible in %s.", api.Count(possible, "ten-minute period"))
	}
	return raised
}

func (s *Session) tried(tried *api.Tried) {
	active := 0
	for _, place := range tried.Places {
		active += place.AlreadyActive
	}
	s.say("%s\n", verdictOf(tried))
	if active > 0 {
		s.say("Besides, %s would have been active already when the span began.\n", api.Count(active, "alert"))
	}
	if len(tried.Caveats) > 0 {
		s.say("%s\n", strings.Join(tried.Caveats, "\n"))
	}
	slices.SortStableFunc(tried.Places, func(a, b api.TriedPlace) int { return cmp.Or(b.Alerts-a.Alerts, b.Possible-a.Possible) })
	if tried.Trends && len(tried.Places) > 0 { // A fleet has too many to list the quiet ones.
		tried.Places = slices.DeleteFunc(tried.Places, func(p api.TriedPlace) bool { return p.Alerts+p.AlreadyActive+p.Possible == 0 })
		if len(tried.Places) == 0 {
			return
		}
	}
	counted := map[bool]string{false: "ALERTS", true: "RECORDINGS"}[tried.Records]
	columns(s, tried.Places, "It watches none of that farm's turbines.", "WHERE|TRIED ON|INPUT|"+counted+"|THE FIRST", func(p *api.TriedPlace) []any {
		where, first := "the farm", ""
		if p.Turbine != 0 {
			where = api.Turbines(s.forNames(), cmp.Or(p.Farm, tried.Farm), p.Turbine)
		}
		if tried.Farm == 0 {
			where = fmt.Sprintf("farm %d, %s", p.Farm, where)
		}
		alerts := fmt.Sprint(p.Alerts)
		if p.Possible > 0 {
			alerts += fmt.Sprintf(" (%d possible)", p.Possible)
		}
		switch {
		case len(p.First) > 0:
			a := p.First[0]
			first = fmt.Sprintf("%s, %s: %s %s %s", when(a.Time), a.Severity, a.SensorName, a.Value, a.Unit)
		case p.AlreadyActive > 0:
			first = "before the span began"
		case !p.Tested:
			first = "it had too little to judge"
		}
		return []any{where, between(p.After, p.Through), fmt.Sprintf("%d%%", int(100*p.InputShare)), alerts, first}
	})
}
