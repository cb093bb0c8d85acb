# Headquarters' memory

## The problem

In an hour's `soak`, headquarters had 218, 317, 431 and 502 MiB by quarter. Each quarter has one storm.
A copy of the scenario with a storm every 40 s showed the same rise in minutes, with heap profiles every 20 s. One run was made of each build, with one machine.

It was no leak, but three bounded stores that took over an hour to fill. Go's collector doubles what the first two hold.

| After seven storms | Before | After | Bound now |
|---|---:|---:|---|
| Raft's log in memory | 110 MiB | 40 MiB | 8 to 40 MiB in a sawtooth; 160 MiB while a machine is away |
| The feed's events | 21 MiB | 21 MiB | 65,536 events |
| Their JSON | 41 MiB | 5 MiB | 8,192 events |
| Outside Go's heap: the program and Pebble | 80 MiB | 80 MiB | Pebble's cache, 256 MiB |

| Resident MiB after storm | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---:|---:|---:|---:|---:|---:|---:|
| Before | 160 | 227 | 270 | 356 | 377 | 413 | 445 |
| After | 180 | 219 | 237 | 267 | 288 | 260 | 284 |

## What changed

**The log.** Four times the log between snapshots stayed in memory for a member that is behind, even with none behind or no other member. A smaller limit for all cases was not chosen:
a machine that falls further behind must copy the whole index. So the long tail is kept only while some member is away or slow, or the leader knows that it lacks those entries.

**The feed.** Every event kept its JSON for good, though only listeners that are up to date share it. Dropping old events by age would have saved more, but would have ended exact resuming after a quiet hour.

## What still rises

Memory outside Go's heap rose by about 7 MiB a storm. That is presumably Pebble's cache, which fills as the index grows, until 256 MiB. In a build without cgo it is on Go's heap, and should count double; that was not measured.
A cache of 64 MiB may well do, but the search benchmark with 5 M alerts did not finish in the time that it was given, so the size was left alone.
