package simulation

import (
	"flag"
	"os"
)

var followLogs = flag.Bool("follow", false, "print the machines' logs as they are written: the trace of internal/testbed/seeds")

// echo prints a part of the logbook, if that was asked for.
func echo(text []byte) {
	if *followLogs {
		_, _ = os.Stdout.Write(text)
	}
}
