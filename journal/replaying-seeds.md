# Replaying seeds

**Problem.** A seed fixed the faults, but not the order of goroutines. Seed 200008 gave a wrong alert once and never again in 280 runs, so it was never diagnosed.

**Decision.** Build the simulation's tests on an overlay of the installed Go's runtime, one process a seed ([docs/seeds.md](../docs/seeds.md)). The product's code is unchanged.

## Options

| Option | Outcome |
|---|---|
| Rewrite the system as one event loop | Not tried. Pebble and `net/http` start goroutines of their own |
| A prototype: seed the runtime, cancel a context's children in order of birth, use `cryptotest.SetGlobalRandom`, and sort four loops over pointer-keyed maps | 42 seeds gave the same trace twice. But any new loop over such a map, ours or a library's, breaks it silently, and `SetGlobalRandom` forbids parallel tests |
| Seed the runtime, and hash each pointer by the order in which maps first meet it | Chosen. It covers contexts and the four loops with no edit to them. At first it needed the collector off, so that no address was used twice |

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

## Cheaper seeds

We wanted 20,000 new seeds to pass, and one cost 7 s of processor time and up to 7 GB. A quarter of the time was the kernel's, for page faults.
The figures are means over 18 seeds (60000, 208000, 240000 and 4000000 to 4000014), on a machine with more work than cores.

### A collector that can't be seen

We first meant to collect at fixed points, such as every so many switches. But memory doesn't grow with switches, and a count of bytes is not quite the same in two runs, nor after a print is added.
So the collector runs whenever the heap has grown, and the run is made blind to it instead:

- It runs only when the bubble's root wakes, and every other goroutine waits. The random stream and the scheduler's tick are put back afterwards.
- A freed address loses its number, so the next object there gets a new one, as it would have at a new address.
- No finalizer runs, and pools and weak pointers keep all that they have. Otherwise a library would build something again, and a new map draws a random number.

| Collects when the heap passes twice what was live, plus | Pages | User, s | Kernel, s | Mean, MB | Most, MB |
|---|---|---:|---:|---:|---:|
| Never, as before | Small | 5.39 | 1.84 | 1,774 | 6,470 |
| Never | Huge | 4.51 | 4.25 | 1,970 | 7,142 |
| 512 MB, in two runs | Huge | 4.74, 3.87 | 0.44, 0.64 | 646 | 1,012 |
| 256 MB | Huge | 3.99 | 0.68 | 446 | 728 |
| 256 MB: chosen | Small | 4.20 | 0.44 | 438 | 725 |
| 128 MB | Huge | 5.23 | 0.42 | 330 | 523 |

All rows but the first came from one program, and gave the same 18 digests. Times vary by a fifth with the machine's load.
We expected most of the gain from huge pages, and had them for a while. They gained nothing, and once cost 1.6 s in the kernel at 512 MB.
The likely cause is that this virtual machine hands its free huge pages back to its host.

### The rest

These are too small to see in the times, so they are shares of a profile of 30 seeds.

| Change | Before | After |
|---|---:|---:|
| Pebble's disk in memory copies a whole file at each sync. `memdisk` puts the sync off until something could tell | 8.1% | 1.4% |
| Goroutines start with 16 kB of stack | 2.8% | 0.7% |
| The audit indexes a sensor's samples once, and not for each record | 2.7% | 1.6% |

A socket also dropped its pooled 128 kB buffer at each failed read, which was 7% of all bytes allocated.

With all of these, the 18 seeds take 4.4 s where they took 7.2, and 429 MB where they took 1,774. We had hoped for several times less time, and it isn't there.
The checks are 6% of what is left, the gateways about 7%, the collector 4% and the kernel 11%. The rest is the product's work, and none of its functions has 2% to itself.
Fewer sensors or shorter stories would be cheaper, and would play less.

In the running sweep, the mean of new seeds went from 5.9 s and 1,314 MB (534 seeds) to 3.5 s and 404 MB (533). The product changed meanwhile too, so not all of that is from here.
The 84 seeds that once failed take 443 s of processor time, and the largest 1.1 GB. Afterwards, 50 new seeds each gave the same trace twice.

## The race detector

Replay hides data races, since goroutines switch only where they wait. So CI also runs `-race` on the ordinary runtime. On four busy cores `web` took 226 s under it, `hq` 93 s, `satlink` 64 s, and no other package over 35 s.
A seed took 16 to 28 s, so CI plays three. It found no race.
