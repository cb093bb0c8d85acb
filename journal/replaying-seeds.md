# Replaying seeds

**Problem.** A seed fixed the faults, but not the order of goroutines. Seed 200008 gave a wrong alert once and never again in 280 runs, so it was never diagnosed.

**Decision.** Build the simulation's tests on an overlay of the installed Go's runtime, one process a seed ([docs/seeds.md](../docs/seeds.md)). The product's code is unchanged.

## Options

| Option | Outcome |
|---|---|
| Rewrite the system as one event loop | Not tried. Pebble and `net/http` start goroutines of their own |
| A prototype: seed the runtime, cancel a context's children in order of birth, use `cryptotest.SetGlobalRandom`, and sort four loops over pointer-keyed maps | 42 seeds gave the same trace twice. But any new loop over such a map, ours or a library's, breaks it silently, and `SetGlobalRandom` forbids parallel tests |
| Seed the runtime, and hash each pointer by the order in which maps first meet it | Chosen. It covers contexts and the four loops with no edit to them. It needs the collector off, so that no address is used twice |

The operating system's random bytes are replaced in the overlay too. The scheduler's own shuffling, which Go turns on for `-race`, is on, so that `-order` reaches other interleavings.
Each edit is a short pattern that must match, so none of Go's source is kept here, and a Go that an edit doesn't fit is refused.

## What went wrong

The first version passed on 16 seeds. On 164 more, 11 differed between two runs, usually by a millisecond, and often not again on a third run.
The guesses were reused addresses, `sync.Map`, and Pebble's clock. All were wrong. Printing every switch, and then the stack of every random draw, led to one `select` with two timers, in the link's dialler.
A `select` starts its timers in the order of their channels' addresses, and each draws the number that breaks ties. Channels now have serial numbers. The 11 seeds then matched in three more pairs of runs each.
So a small sample proves little here: run `-seeds 1-200` after a change of Go.

## That the test can fail

`testdata/chancy` prints each thing that Go leaves to chance. Eight edits were taken out one at a time: pointers' hashes, the hash key, `select`, timers, channels' order, random bytes, preemption and mutex timing. Each removal fails the test.
At first the removals of preemption and mutex timing passed, because the test's work was too even. It now varies with the process's id.

## Costs

On a shared 32-core machine, the first build took 39 s and 5 minutes of processor time. Later ones take about 5 s. A seed takes 1 to 5 s. The largest process of a run, the linker included, had 0.6 to 1.1 GB.

Of three seeds that had failed under plain `go test`, 171157 failed in every replay, with the same digest. 551770 and 552051 passed in orders 0 to 3: a failure found without the overlay has to be found again with it.

## The race detector

Replay hides data races, since goroutines switch only where they wait. So CI also runs `-race` on the ordinary runtime. On four busy cores `web` took 226 s under it, `hq` 93 s, `satlink` 64 s, and no other package over 35 s.
A seed took 16 to 28 s, so CI plays three. It found no race.
