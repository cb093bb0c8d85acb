# import-moved-sequence: a record lists a jump in the numbers of a kind that has moved to another gateway's component

**Open. Found by** seed 77000005, in some orders of goroutines: 2 of 14 runs.

An import at 52 s moves the wind speed to a component of a second batch gateway, and the first goes on sending it. A snapshot by hand that ends at 110 s is partial: it lists `sequence_gap` for the last 40 ms of that sensor.

**Cause.** Not traced. It is not known whether a sample is missing. `go run ./internal/testbed/seeds -order 1001 77000005` showed it on 1a318a6a.

**Test.** That seed, unchanged, is a `racy` expected failure. It failed 1 of 24 runs under plain `go test`.
