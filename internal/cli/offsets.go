package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func offsetCommand() *cobra.Command {
	var offset time.Duration
	var fromNow bool
	cmd := Command("offset TURBINE", "Show or set what a farm adds to the times that a turbine sends by MQTT or line protocol", cobra.ExactArgs(1), func(s *Session) error {
		var offsets []api.Offset
		var err error
		switch isSet := s.cmd.Flags().Changed("set"); {
		case isSet && fromNow:
			offsets, err = s.SetOffsetFromNow(s.Ctx, s.Args[0], offset)
		case isSet:
			offsets, err = s.SetOffset(s.Ctx, s.Args[0], offset)
		case fromNow:
			return errors.New("--from-now goes with --set")
		default:
			offsets, err = s.Offsets(s.Ctx, s.Args[0])
		}
		return s.show(offsets, err, func() {
			columns(s, offsets, "Its times are taken as they are sent.", "SET|OFFSET|FROM SOURCE TIME|BY|SENSORS", func(o *api.Offset) []any {
				return []any{when(o.Set), time.Duration(o.Offset), when(o.From), cmp.Or(o.By, "the farm"), sensorList(o.Sensors)}
			})
		})
	})
	cmd.Flags().DurationVar(&offset, "set", 0, "how far its clock is behind: 1h, -90s if it is ahead, or 0 to have its times believed, however late they come")
	cmd.Flags().BoolVar(&fromNow, "from-now", false, "leave the samples that are kept where they are, as when the clock is about to be set")
	return cmd
}

func sensorList(names []string) string {
	const shown = 3
	switch {
	case len(names) == 0:
		return "all"
	case len(names) > shown:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return strings.Join(names, ", ")
}
