// Command windsnap runs every part of windsnap. Each file here adds one verb, and
// holds only its flags.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/testbed/launch"
)

var root = &cobra.Command{
	Use:           "windsnap",
	Short:         "Alerts on wind-farm sensors, each saved with the minute around it",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// errReported ends the program with status 1, for a verb that has already said why.
var errReported = errors.New("already reported")

func main() {
	launch.EndWithLauncher()
	launch.FitPowerSwitch()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprintln(os.Stderr, "windsnap:", err)
		}
		os.Exit(1)
	}
}
