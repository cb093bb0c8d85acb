# Dating field samples by one function

## The problem

MQTT and line protocol give a sample a stamp and an arrival, and no round trip by which to measure its clock. Release 0.3.0 had 2,695 lines for that in 22 files, with about 29 heuristics and 36 thresholds.
Each taker guessed from its own share of the messages, and the correction reasoned from those guesses. So the result depended on order, on splitting and on the edge, and each fix reopened another ([clock-7](bugs/clock-7.md), [retry-7](bugs/retry-7.md), [flush-1](bugs/flush-1.md)).
It also never corrected a clock that was behind, which hid real faults ([time-1](bugs/time-1.md), [time-2](bugs/time-2.md)).

## Options

Gateways of one 10 Hz sensor were drawn with steps, gaps, outages, backlogs in any order, resends and changes of edge. The table counts those with any sample over 2.5 s from its true time, at the end.
It is one draw of 1,000, and the last two columns are Python models.

| Clock | Drawn | 0.3.0 | Date once, never move | Runs |
|---|---:|---:|---:|---:|
| Right | 172 | 0 | 0 | 0 |
| Fast | 283 | 13 | 87 | 2 |
| Fast, stepping in or just before an outage | 125 | 41 | 108 | 10 |
| Slow at some time | 420 | 417 | 419 | 165 |

Dating once needs no mover, but a backlog's first messages show none of a fast clock's error, so it is worse than what it would replace.
We built runs (`edge/dating`, whose package comment has the rules). Another 1,000, on which nothing was tuned, went through the real taker and correction of both:

| Clock | Drawn | 0.3.0 | Now | Worse than 0.3.0 |
|---|---:|---:|---:|---:|
| Right | 185 | 0 | 0 | 0 |
| Fast | 302 | 13 | 3 | 1 |
| Fast, stepping in or just before an outage | 115 | 26 | 4 | 3 |
| Slow at some time | 398 | 397 | 151 | 0 |

Neither lost or doubled a sample. The four that are worse each have a step and a gap, with nothing live between.

Nearly all that stay wrong are under 10 minutes slow with no step back, which is the same input as a delay. Their records say `unverified`.
`go test ./internal/edge/dating -run Drawn -v -first N -gateways 1000` prints such a table for the function alone.

## Decisions

- **Over 10 minutes late, and live, is a slow clock.** A historian that is steadily that late is the same input, and now loses unless an admin sets an offset of 0. The other default silently missed alerts.
- **The taker keeps no history.** Ending an offset took one message at best, and now takes the primary's look: about a second, or three if the step back goes behind true time. Meanwhile samples are misdated, and their alerts provisional.
  The one exception is a stamp that is on time under an offset of over a minute, which would else be written far into the past.
- **Each lane's primary moves its own kinds,** where the first lane's did all. The watch and the mover then share a lock, and no verdict races with a new doubt. The price is a second read of the turbine, by an edge whose lanes have changes.
- **The watch runs the same function,** on an outline of the messages since a break. Reading the logs after every gap was the alternative, and a network blip would have every edge read every turbine. Steady traffic allocates nothing, and causes no look.
- **A move is announced in the ledger,** and snapshots wait for its end with no time limit ([K12](bugs/K12.md)). That costs a commit for each move.
- **The word for a time is decided elsewhere** (`series/timing.go`), from offsets and arrivals, so a mistake here can't hide itself. Dating can only make it worse.
  A clock that was fast, and may still be, keeps an offset of 1 ms, which takers apply too. Samples that two offsets fit are copied into an entry that says `unverified`.
  Adding 1 ms to those was the alternative. It would have declared steps that never were, and a later look could have passed it on to live samples.

## Cost

`go test ./internal/edge/series -run XXX -bench 'WatchOf|Correct'`, three times in turn with 0.3.0, on a busy shared machine. The figures are noisy.

| | 0.3.0 | Now |
|---|---:|---:|
| Watching a steady sample that a rule reads | 60 to 99 ns | 17 to 36 ns |
| A look, for each sample read, when half of them move | Not measured | 0.5 to 1.1 µs |

A look reads 20 s before the first sample in doubt, and 12 minutes of arrivals at most. A step takes about five.

## What failed

- **Three messages with one lag as proof of being live.** A backlog that comes newest first, and then drains, passes through each lag twice. Six of 291 fast gateways were misdated so. The lag must now be met in between too, by pieces that nothing overtook.
- **Taking an equal sample for a new one whenever it was on time** after a step back. A late resend is so by chance, and was doubled. It must also fill a hole.
- **Calling a whole message fresh** if one sample contradicts an earlier one. One write can hold a resend beside new samples.
- **Copying only the entries that move.** Those with one arrival are ordered by id, so a second look saw another order, and moved 130 more. All of one arrival are now copied.
- **Splitting a message's changes by their guessed times.** That lost their order across a step back.
- **Taking one copy of each entry.** Each log has only its lanes' kinds of it, under one id. The unit tests had one log, and only the simulation showed it.
- **Letting a new piece lead into a settled one.** A look cuts the first run off, and the second run fitted its loose end.
- **Comparing a late entry only with earlier arrivals.** A sample that was moved back passed for a resend of its voided first copy, and its alert was missed.
- **Looking back to a sensor's last sample before the doubt.** That can be a day ago. Its earlier offset now comes from the ledger.
- **Seeing a step back only in a chain that begins too early.** The first run's end can join the second's middle, and all then looks like a delay. The stamps that are left over now count too.
- **Measuring a change of lag from the last message.** That may be only the start of a flush.
- **Telling headquarters `not_arrived` of all that is in doubt.** A complete record turned partial for a few seconds.
- **Counting on chains alone across a step back.** They cross between the runs wherever both have a stamp ([seed-71002008](bugs/seed-71002008.md), [seed-71400447](bugs/seed-71400447.md)).

## What stays

- In a shuffled backlog, messages from both sides of a step back can have the very same stamps. Nothing tells them apart, so they may be swapped, and are `unverified` ([clock-8](bugs/clock-8.md)).
- A gateway with only changes shows no pace, so its slow clock is never corrected. Its changes are `unverified`.
- Without a quorum nothing moves. It is done when the quorum returns.
