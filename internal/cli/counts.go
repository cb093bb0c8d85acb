package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func alertsCount() *cobra.Command {
	var f searchFlags
	var limit int
	cmd := Command("count", "Count alerts by turbine and by code", cobra.NoArgs, func(s *Session) error {
		search, err := f.search(s)
		if err != nil {
			return err
		}
		if search.Limit = limit; limit < 1 {
			return errors.New("--limit must be 1 or more")
		}
		counts, err := s.CountAlerts(s.Ctx, search)
		if err != nil {
			return err
		}
		defer s.noteUnlinked(search.Farm, notHere)
		if counts.Withdrawn > 0 {
			defer s.note("That leaves out %s.", api.Count(counts.Withdrawn, "withdrawn alert"))
		}
		if counts.More {
			defer s.note("Only the latest %s were counted, back to %s: raise --limit, or narrow the search.", api.Count(counts.Count, "alert"), when(counts.Oldest))
		}
		return s.show(counts, nil, func() {
			columns(s, counts.Turbines, "No alert matches.", "WHERE|ALERTS|LATEST", func(t *api.TurbineCount) []any { return []any{t.Place, t.Count, when(t.Latest)} })
			if len(counts.Codes) > 0 {
				s.say("")
				columns(s, counts.Codes, "", "SENSOR|CODE|WORD|ALERTS", func(c *api.CodeCount) []any { return []any{c.Sensor, c.Code, c.Word, c.Count} })
			}
		})
	})
	cmd.Example = `  windsnap alerts count --since 30d --component pitch --verdict 'real fault'`
	f.attach(cmd)
	cmd.Flags().IntVar(&limit, "limit", 20_000, "the most alerts to count")
	return cmd
}
