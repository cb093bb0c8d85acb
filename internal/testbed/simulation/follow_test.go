package simulation

import (
	"flag"
	"os"
)

var followLogs = flag.Bool("follow", false, "print the machines' logs as they are written: the trace of internal/testbed/seeds")

// hasFixedOrder says that internal/testbed/seeds is playing, so that a failure repeats. Two checks run only then:
// checkReachedInTime, which a chance run of lost packets could fail, and checkWithout, which a rare order of goroutines could.
var hasFixedOrder = os.Getenv("WINDSNAP_ORDER") != ""

// echo prints a part of the logbook, if that was asked for.
func echo(text []byte) {
	if *followLogs {
		_, _ = os.Stdout.Write(text)
	}
}
