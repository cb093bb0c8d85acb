// Package simulation runs the whole of windsnap in virtual time, breaks it, and checks
// the promises from what clients saw. It has only tests.
//
// Edges, headquarters, the link's transport, gateways and the API are the production
// code. Only the network, the disks and the clock are stand-ins. A seed fixes the
// fleet, the data and the faults. The command in internal/testbed/seeds also fixes the
// order in which goroutines run, so that a failure shows again every time.
//
// The files, by job:
//
//	world, faults, starve, edits, play       the machines, and what is done to them
//	script, draw, kinds                      a run's story, and how a seed draws one
//	gateway, sensors, send_*, sent           the gateways, and the log of what they sent and were told
//	audit, offline, alerts, silences,        the checks, which know that log, the script
//	record, reasons, timing, observe         and the API's answers, and nothing else
//	verdict                                  how failures are reported
//
// The other files are stories.
//
//	go test ./internal/testbed/simulation                           the quick set
//	go run ./internal/testbed/seeds 1-10000                         lists the seeds that fail
//	go run ./internal/testbed/seeds 17                              prints a seed's trace
//	go test ./internal/testbed/simulation -long -timeout 0          adds the stories of hours
package simulation
