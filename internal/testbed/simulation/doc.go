// Package simulation runs the whole of windsnap in virtual time, breaks it, and checks
// the promises from what clients saw. It has only tests.
//
// Edges, headquarters, the link's transport, gateways and the API are the production
// code. Only the network, the disks and the clock are stand-ins. A seed fixes the
// fleet, the data and the faults. It doesn't fix the order in which goroutines run, so
// a failure may need a few runs of its seed to show again.
//
//	go test ./internal/testbed/simulation                           the quick set
//	go test ./internal/testbed/simulation -run Seeds -seeds 1-10000 -timeout 0
//	go test ./internal/testbed/simulation -run Seeds -seeds 17 -logs DIR
//	go test ./internal/testbed/simulation -long -timeout 0          adds the stories of hours
package simulation
