# Stages that can be recomputed

All figures come from one 32-thread AMD EPYC machine that was busy with other work (load average 35 to 210).
Repeats of one benchmark differ by up to 2x, so old and new builds were run alternately.

## The problem

Derived samples don't cross the link. An edge sends a checksum, and headquarters recomputes the window from its causes.
A failover also rebuilds a task from replayed input. So an output's bits and sequence number may depend only on a bounded
stretch of input: not on where the task started, how input was batched, or the architecture.

## Summing a window

`experiments/running-sum` sums noisy 100 ms panes, restarts half way, and compares bits.

| Method | Outputs that differ after a restart | ns an output, 10 s window | 10 min window |
|---|---:|---:|---:|
| Running sum: add the new pane, subtract the old | 100% | 3.2 | 1.5 |
| Sum every pane afresh | 0 | 97 | 5,100 |
| Blocks aligned to absolute time: the last block's tail plus this one's head | 0 | 14 | 6.7 |

We use blocks. They also serve `max` and `min`, which can't be subtracted. `std dev` joins (count, mean, squared distances)
and not sums of squares; a script checks a spread of 0.001 on 900,000.

Go may fuse a multiply and an add, and package math's sine would then differ too. Every product has an explicit conversion, and
directions use our own short series. The package's arm64 assembly has 33 multiplies and no fused one, and a pinned checksum passes with
`GOAMD64=v3`, which fuses. It passes under an arm64 emulator too.

## When a step gives an output

These were weighed on paper; only the last was built.

- *At each input sample's time.* Exact, but a merged stream's sequence number would be a count since the task's start. For `minus`, borrowing the input's numbers
  leaves a gap wherever the task skipped input that the snapshot has.
- *Every 100 ms.* Numbers follow from time, but `take lowest | ... for 100 ms` would be off by up to its whole hold.
- *On a grid that suits the rule.* A tested `take` or `minus` gives an output every 10 ms or faster. If two samples still fall between outputs, the more extreme stands for its sensor.

The price is that `take` on 10 Hz data repeats each value ten times, and that an alert's time is rounded up to the grid.

## What unknown does

- **A full window** needs input at both ends. Needing it throughout would blind a one-hour mean for an hour after a 4 s dropout.
  The cost is an echo: the output is unknown again while the window's start crosses a gap. The check reads 3 s before the window, so `Reach` grew by that much.
- **A merge goes on without a silent member**, or one broken probe would blind a farm for good. That would make a stalled gateway look like a loss of
  20 MW, so `change` straight after a total [compares the same members](#the-change-of-a-total) at both ends.
- **`N times in`** ends when the count falls below N. Ending 10 s after the last excursion would raise a new alert for each later start of the same pump.

Timers depend on samples alone, and episodes sit on top. That is what lets a restarted task take episodes from the ledger and warm only its timers.

## Missing members

At first that was the only guard. `take total | alert if below` fired when a turbine went silent, and `take highest` cleared when its hot probe died.
The outputs stay as they were, since they are what the data says, and the detector now allows for what is missing. These were weighed on paper:

- *Unknown while any member is missing.* One dead probe blinds its turbine, and one turbine in service blinds the farm.
- *Write a member off after a minute.* The same wrong alert and the same wrong clear, a minute later.
- *Bound every merge by the catalogue's range.* Right for totals. But with one of seven gearbox probes dead, and perhaps at -50 °C, the others would need 119 °C to pass 95.

So totals and counts are bounded, by running the later steps twice more on filled-in totals. No step needed rules of its own for that, and a member that is missing at both
ends of a `change` drops out by itself. Other merges keep, with the episode in the ledger, the members that they lacked when it rose. That is the only state
that doesn't come from recent samples, and it lets a probe that died last week hold nothing up, while one that died during the episode does.

A highest under a lower limit still fires a minute after its top member leaves: the alternative is never. 1,000 random rules agree with the reference evaluator, restarts included.

On real processes, nine turbines each had one probe that never reported and one that ran hot and then stopped. One edge of three was killed and restarted meanwhile.
All nine alerts cleared exactly 10 s after the hot probe came back cool, and a farm total that lost a turbine raised nothing. That run also showed two wrong reports:
one silent turbine made a farm-wide rule's coverage say that it watched none, and an alert for 30 s of silence read as "30 °C".

## The change of a total

`change` straight after a total used to be unknown unless the same members lacked data at both ends. So one turbine of 90 coming or going blinded
the rule for a whole window, and `bench chaos` missed a farm's trip that came within 5 s of a gateway's return.

Dropping the guard was not enough. The two filled-in totals fill both ends alike, so when busy turbines leave as idle ones come, the fillings cancel and all three
results agree on a fall. That bug was already there behind a `rolling` step: a script with three such swaps raised a critical alert of -1,320 kW on steady turbines.
Each result is now moved outwards by the room of the members that came, which gives the exact bounds straight after a total.

What to save as the output was weighed on paper:

| Output when members differ | Against it |
|---|---|
| Still unknown, with the tests on the bounds alone | An alert with no sample behind it, and a hole in the chart at the event |
| The step in the total | Shows -60 MW when a gateway of 30 turbines stalls, and a later step takes that in |
| The bound nearest zero | A figure from the catalogue and not from the farm, and zero for real moves |
| **The change in the members with data at both ends** | Reads the members as well as the total, and keeps two values for each member and tick: 72 kB for 90 turbines over 5 s, but 52 MB over an hour |

With the same members at both ends it is still the plain subtraction, so those bits are as before. A snapshot that was sealed earlier, with a member coming or
going in its window, no longer matches its seal at that step.

A member that lacks data at both ends still counts as unchanged. Bounding it too would put 2.6 MW of doubt on the rule for each turbine that is off, for as long as it is off.
Behind a rolling mean, the room is averaged too. Counting every member that came in full would turn a short stall of 30 turbines into 78 MW of doubt for the whole window.

**Extremes had the same fault.** `take highest | alert if below` waited a minute after any member left, so one turbine going quiet hid a 200 ms dip in the whole farm's voltage.
The wait now covers only as much as the member moved the merge. Waiting only for a member that led was the other idea, but among like turbines noise makes each lead in turn.

Left as they are: an average fires on the members that it has, and an episode stays open, "no longer checked", while a member from its start is missing.
That hid every later fault of the group until someone cleared the alert by hand, so a test that is met in that state now raises a new alert.
Ending the old episode first was the other way, but nothing had shown that its fault was over.

Ten of the eleven new scripts failed before. 2,000 random rules, and 1,000 more that all take the change of a merge, agree with the reference evaluator.
The checker's oracle had no bounds at all, and now works them out from the manual.

## Slow sensors

Every value used to go stale after 3 s, so the catalogue refused rates under 0.5 Hz, and replay made up restatements for ten-minute averages.
Now the plan carries a longer age for each slow kind, and `Reach` and `WarmUp` follow it. It is in the plan so that a recomputation can't differ after the catalogue is edited.
Replay lost its special case. Its tests give the same alerts.

## Speed

`go test ./internal/stage -run xxx -bench Tick`, on one thread. No case allocates once running.

| Rule | M samples/s | Each 100 ms `Advance` | MB a turbine |
|---|---:|---:|---:|
| `all sensors`, `rolling mean 10s`, 100 Hz, decoding and adding a row at a time | 76 to 105 | | 5.9 |
| The same, summing each float32 column in a register and joining panes in bulk | 105 to 201 (median 145) | | 5.9 |
| `all sensors`, a raw limit, 100 Hz | 156 to 194 | | 0.4 |
| The gearbox rule | | 0.38 to 0.48 µs | 0.016 |
| A limit on one 10 Hz sensor | | 0.12 to 0.15 µs | 0.004 |
| `take lowest` of three 100 Hz sensors | | 1.6 to 2.0 µs | 0.04 |
| `take total` of 90 turbines, then `change` | | 23 to 30 µs | 0.002 |

The guess before measuring was 300 M samples/s for the first row. It left out the work for each key and tick, which the profile put at a third of the time.

A later profile of small batches put 15% of the time in finding a run's inlet, in a map keyed by a struct, and 5% in copying the run to its queue.
These are the best of 15 alternating runs, in µs for 100 ms of 90 turbines. Medians were up to 1.9 times as long, with the last column lowest in every row.

| Rule | Before | A one-word key | And one copy |
|---|---:|---:|---:|
| The gearbox rule | 28.9 | 23.3 | 22.4 |
| A limit on one 10 Hz sensor | 6.7 | 5.8 | 5.3 |
| `rolling rms` with `only while` | 130 | 130 | 124 |
| `take lowest` of three 100 Hz sensors | 100 | 100 | 94 |
| `take total`, then `change` | 17.2 | 15.7 | 15.3 |
| `compare with farm` | 10.2 | 8.4 | 8.2 |

`Coverage` built two maps for each step. Walking the sorted keys took it from 458 to 118 ns for the gearbox rule, and from 45 to 1.9 µs for a farm's total (medians of five).

Replay, with a 10 s mean on every column, on three public recordings repeated to 9 to 26 M samples, in M samples/s of wall time:

| | 72 columns, 4 digits | 8 columns, 17 digits | 112 columns, 17 digits |
|---|---:|---:|---:|
| One thread | 4.3 to 5.3 | 2.3 to 2.7 | 2.6 to 2.8 |
| Columns parsed in parallel | 6.3 | 3.9 | 4.1 |
| And the next batch read while the stages run | 10 to 12 | 5.5 to 5.6 | 5.9 to 7.7 |

Parsing numbers was about half of the time, and the stages a fifth. The process stays near 60 MB. The files were not gzipped.

## What the tests found

The reference evaluator recomputes each step and event from whole lists of samples. It shares an author, a model, with the stages, so it
catches slips and not a misreading of the language. Of 4,000 random rules, 4 disagreed, and the reference was at fault: it did not look at a group
again when one member came back from a gap.

To see whether the tests can fail, we broke the code on purpose:

| Fault | Of the 60 default seeds, failing |
|---|---:|
| A gate that closes 100 ms late | 22 |
| `Reach` without its 3 s | 10 |
| `WarmUp` without the timers | 4 |
| A window that stays "full" across an idle jump | 0; a script catches it |
