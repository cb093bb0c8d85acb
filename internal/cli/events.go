package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
)

func eventsCommand() *cobra.Command {
	var search client.EventSearch
	var since, until, format string
	cmd := Command("events", "List changes of turbines' codes, states and switches, newest first", cobra.NoArgs, func(s *Session) (err error) {
		if search.Since, err = parseTime("since", since, time.Now(), -1); err != nil {
			return err
		}
		if search.Until, err = parseUntil(until); err != nil {
			return err
		}
		if format == "" {
			return s.listEvents(search)
		}
		body, err := s.ExportEvents(s.Ctx, search, format)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.Copy(s.cmd.OutOrStdout(), body)
		return err
	})
	cmd.Example = `  windsnap events --farm 1 --turbine 41 --since 1d
  windsnap events --code "pitch fault" --since 365d --format excel > pitch.csv`
	flags := cmd.Flags()
	flags.IntVar(&search.Farm, "farm", 0, "only this farm")
	flags.StringSliceVar(&search.Turbines, "turbine", nil, "only these turbines, by `number` or name")
	flags.StringArrayVar(&search.Sensors, "sensor", nil, "only the sensors of this `name`; it may be repeated")
	flags.StringArrayVar(&search.Except, "except", nil, "leave out the sensors of this `name`; it may be repeated")
	flags.StringVar(&search.Only, "only", "", "codes, which has states too, or switches")
	flags.StringArrayVar(&search.Codes, "code", nil, "only changes to or from this `number` or word; it may be repeated")
	flags.StringVar(&since, "since", "", "a `time`, or how long ago; a week before --until by default")
	flags.StringVar(&until, "until", "", "a `time`, the last day, or how long ago; now by default")
	flags.IntVar(&search.Limit, "limit", 0, fmt.Sprintf("the most events to show: 100 by default, or %d with --format", api.MaxEvents))
	flags.StringVar(&format, "format", "", "write a file in place of a table: csv or excel")
	return cmd
}

func (s *Session) listEvents(search client.EventSearch) error {
	page, err := s.Events(s.Ctx, search)
	if err != nil {
		return err
	}
	cat, _ := s.Catalog(s.Ctx) // Without it, turbines go by their numbers.
	where := func(farm int, turbines ...int) string {
		return fmt.Sprintf("farm %d, %s", farm, api.Turbines(cat, farm, turbines...))
	}
	defer s.noteUnlinked(search.Farm, "Its latest events are not here")
	return s.show(page, nil, func() {
		columns(s, page.Events, fmt.Sprintf("No event is listed from %s to %s.", when(page.Since), when(page.Until)), "TIME|WHERE|WHAT", func(e *api.TurbineEvent) []any {
			return []any{exactly(e.Time), where(e.Farm, e.Turbine), e.Text}
		})
		if page.Next != "" {
			s.note("There are older events: raise --limit, or narrow the search.")
		}
		if len(page.Gaps) == 0 {
			return
		}
		s.say("\nThese times may have had others:")
		columns(s, page.Gaps, "", "FROM|TO|WHERE|WHY", func(g *api.EventGap) []any {
			return []any{when(g.After), when(g.Through), where(g.Farm, g.Turbines...), g.Text}
		})
		if page.MoreGaps {
			s.note("There are older gaps: raise --limit, or narrow the search.")
		}
	})
}
