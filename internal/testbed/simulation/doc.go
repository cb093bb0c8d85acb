// Package simulation runs the whole of windsnap in virtual time, breaks it, and checks
// the promises from what clients saw. It has only tests.
//
// Edges, headquarters, the link's transport, gateways and the API are the production
// code. Only the network, the disks and the clock are stand-ins. A seed fixes the
// fleet, the data and the faults. The command in internal/testbed/seeds also fixes the
// order in which goroutines run, so that a failure shows again every time.
//
//	go test ./internal/testbed/simulation                           the quick set
//	go run ./internal/testbed/seeds 1-10000                         lists the seeds that fail
//	go run ./internal/testbed/seeds 17                              prints a seed's trace
//	go test ./internal/testbed/simulation -long -timeout 0          adds the stories of hours
package simulation
