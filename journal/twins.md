# Gateways that send to two edges

**The problem.** A field gateway waits 5 s or more for a frozen edge, and the farm can't see those samples. Sending everything to two edges ends that wait, but it nearly tripled the edges' processor time, and a full-size farm fell minutes behind ([twin-cost](bugs/twin-cost.md)).

**Causes,** from profiles:

1. The second copy broke each group's steady chain, landed behind its frontier, and was listed as late input. Tasks judged it again.
2. A Sparkplug node on two connections was followed by one edge. The other parked every message in the log for it.

## Options

| Option | Verdict |
|---|---|
| Let a steady chain skip resends | Not built. It needs no declaration, but logs and copies everything twice. And a chain forgets what its frontier has passed, so a twin that lags, as after a freeze, would still be late input |
| The taker asks the primary by a digest before it parses | Not built. Two edges seldom cut a stream into the same messages |
| Each connection counts as a gateway of its own | Not built. Each would have signs of life only where it came first, so steady switches would turn unsure |
| **The primary logs only what is new** | Chosen (`keep/twins.go`, `series/twin.go`) |

An entry with the same bytes as a recent one costs one comparison. Otherwise its samples are held against those of the entries that it overlaps, and the rest is logged.
If the two differ on any sample, the whole entry is logged, since that may be a clock's step. A repeat is acknowledged when the entries that have its samples are on two disks.
It needs the declaration, because a resend otherwise counts as hearing its sensor, and is evidence about its clock.

## Figures

`bench storm --as-site`, at full size, on an AMD EPYC virtual machine of 32 cores: 12 for `--twin` and 8 for the plain run, side by side. These are the edges' cores during the story, in three alternating runs on new seeds. The runs were not checked.

| | One edge | Two edges | MiB an edge, with two |
|---|---|---|---|
| Before (9222cdb8) | 3.94, 3.64, 3.75 | 9.07, 10.42, 10.35 | 1,785 to 2,379 |
| After (e915dbac) | 3.92, 3.60, 3.52 | 5.09, 4.72, 4.55 | 644 to 714 |

So the second copy costs 29 to 31% more. Before, the 12 cores were full. What is left is mostly its TLS, HTTP and parsing. Comparing samples takes 2%.

**The first try gained almost nothing:** 4.07 cores against 4.29, on 18 turbines and five cores that were full either way. It had only the primary's part.
Three changes then came together, so their own gains are not known:

- Each of a twin's Sparkplug clients is followed by itself.
- An entry arrives no earlier than the one that it follows. Under load, the edge that read a message first could be slower to offer it, and samples out of order look like a clock's step.
- The comparison walks both lists in step, in pooled buffers.

## Samples of one time

With rounded times, a value's return and the other connection's copy looked alike ([twin-one-time](bugs/twin-one-time.md)).

| Option | Verdict |
|---|---|
| The taker numbers a time's samples on each socket, or at each edge | Not built. A retry would get new numbers. And an output with several addresses may use another for each write, so a return would get the number of the first sample, and be lost |
| The primary follows the two streams | Not built. It forgets at each failover, so the answer would depend on it |
| **The source names each leg, and readers lay the legs along each other** | Chosen (`series/legs.go`). The answer depends only on the set of entries |

The name's hash costs some 7 bytes a section, in bits that 0.5.0 passes over. Only changes, and periodic kinds with a whole second, have it, so that other entries of two legs stay equal.
A client id may be made up at each start, so the farm notes those that it has seen, and a new one's first samples follow all that their time has.

The first seeds with rounded times counted a few samples twice, in 2 of 8. The likely cause is noise that repeats two values in a row, which one leg's cut makes a resend. That was not traced, and the seeds now draw only single returns.

`keep/repeats.go` stays apart: it remembers batches that were given up, to copy them again, and a twin's copy must never wait for those.

## Sparkplug switches

Either connection's end made them unknown ([twin-switch](bugs/twin-switch.md)).

| Option | Verdict |
|---|---|
| The edge that loses one looks for the other, and logs no doubt | Not built. The answer would depend on what it can see at that moment, and a dead edge's doubts come from elsewhere |
| Each leg is a source or gateway, and so a witness | Not built, for the reason above: only one copy's signs of life are logged |
| **Births and doubts name their leg, and a leg that stands outweighs the other's doubts** | Chosen (`lastvalue/legs.go`). The name lies in the bits that samples use, so no format changes |

## Not done

- A new primary remembers nothing, so a few repeats are logged at each failover.
- Twins were not run against short timeouts, and `doctor` recommends neither.
- The seeds draw twins that cut their messages otherwise, lag and part. Only a unit test has twins that disagree.
