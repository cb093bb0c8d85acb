# Crowds of readers, and large imports

All runs are on eight cores of a 32-core AMD EPYC virtual machine that others were using, with a load average of 35 to 60. Each figure is one run unless it says otherwise.

## The problem

After storms left 20,100 alerts, 500 people each asked for all of them. Headquarters passed 9.4 GB, where the test stopped it, and a new alert had not reached its feed after 20 s.
Every request read, converted and encoded its whole list at once: 500 runnable goroutines, with about 19 MB each.

## The limit

The answers are 5.6 GB, which takes about 3 s on loopback. Reading and encoding an alert takes about 10 µs, so 500 lists are 100 core-seconds if each is made apart, and 0.2 if they are one.

## Options

| Option | Verdict |
|---|---|
| A gate on whole requests | Not built. It bounds memory, but a few slow readers then hold every place, and a feed that waits for a place hears no new alert |
| Cache the whole answer for a second | Not built. Somebody who acknowledges an alert and reloads would see it unacknowledged |
| Send a slice at a time, each made in a fair turn | Chosen. A request holds one slice, and no processor while its caller reads |
| Also share slices that were read after the request began | Chosen. It needs no timer and no invalidation, and nobody sees a state older than their own request |
| Give the next turn to the request that has had fewest | Not built. Equal requests would then all finish last |

| 500 people | All answered in | Slowest new alert (0.3 s is the link) | Slowest cheap request | Peak memory |
|---|---|---|---|---|
| The list, before | 151 of them in 33 s | over 20 s | | 9,447 MiB |
| Slices and turns alone: every query differs a little, in 50 ways | 17 s | 0.49 s | 0.06 s | 401 MiB |
| With sharing, two runs | 3.2 s, 2.9 s | 0.37 s, 0.50 s | 0.03 s | 292 MiB; 611 straight after the feeds |
| Feeds that resume from another machine | 7.6 s | 0.36 s | 0.04 s | 735 MiB |
| The list, never read | | 0.36 s | 0.04 s | 334 MiB |
| A storm's snapshot, 12 MB, which is not shared | 115 of them in 12 s | 0.37 s | 0.07 s | 557 MiB |

The row with 50 queries still shares within each ten people, so it flatters slices alone.

A restatement used to go oldest first, which needs all of it in memory or two passes. It now goes newest slice first, and new events go between slices.
A shared slice may be older than such an event, so the listener leaves out the alerts that it has already been told of.

The queue has two levels. With one, by account, 500 accounts put 500 turns ahead of a newcomer. With routes first, somebody on another route waits for one turn, and a spare place covers turns that are long.

## The import

A catalogue with 126,000 tags and 500 rules answered 503 after 63 s, and a rule could not be removed meanwhile. Each rule's check built an index of all names, under the lock on edits.
With one index, and the checks made before the lock is taken, it took 5 s, and the removal under 1 s. Only rules that were edited meanwhile are checked under the lock.
A profile then showed 60% of a check in finding the default streams, which is now done once too. That was not timed.
