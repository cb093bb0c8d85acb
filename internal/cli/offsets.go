package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
)

func offsetCommand() *cobra.Command {
	var offset time.Duration
	cmd := Command("offset TURBINE", "Show or set what a farm adds to the times that a turbine sends by MQTT or line protocol", cobra.ExactArgs(1), func(s *Session) error {
		var offsets []api.Offset
		var err error
		if s.cmd.Flags().Changed("set") {
			offsets, err = s.SetOffset(s.Ctx, s.Args[0], offset)
		} else {
			offsets, err = s.Offsets(s.Ctx, s.Args[0])
		}
		return s.show(offsets, err, func() {
			columns(s, offsets, "Its times are taken as they are sent.", "SET|OFFSET|FROM SOURCE TIME|BY|SENSORS", func(o *api.Offset) []any {
				return []any{when(o.Set), time.Duration(o.Offset), when(o.From), cmp.Or(o.By, "the farm"), sensorList(o.Sensors)}
			})
		})
	})
	cmd.Flags().DurationVar(&offset, "set", 0, "how far its clock is behind, from now on: 1h, -90s if it is ahead, or 0 to have its times believed, however late they come")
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
