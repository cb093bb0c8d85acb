# Right answers without a quorum

## The problem

A farm with no quorum raised notices, and that was all. Everything else about an alert went through the ledger: its end, its webhook, and the judging of late samples.
So a fault that had passed stayed active for as long as the outage, nobody was paged, and a gateway's backlog waited. The simulation excused the first, and had no time limit under several faults.
On separate machines, three edges that were parted for 25 s took a median of 30 s for a lone alert ([power-cuts](power-cuts.md), run 6).

## Where the time went

A flapper fired every 2 s on three turbines, in virtual time with syncs of 10 ms. The fault began at 5 s and lasted 25 s. These are seconds from sample to the farm's feed, with late samples already judged locally.

| Fault | Gateway | 1 s into the fault | Later in it | Why |
|---|---|---:|---:|---|
| All three edges parted | Go client | 4.1 | 0.5 | A lone edge waited 4.5 s before it took on the others' work |
| One survivor | Go client | 4.5 | 0.5 | The same |
| Two of four paused | Go client | 0.7 | 0.5 | A notice first gives the ledger 500 ms |
| Two of four paused | Line protocol | 3.2 | 0.5 | The gateway's own timeout of 3 s |
| Parted, or one survivor | Line protocol | Until 0.9 s after the end | The same | It sends one message until that is acknowledged |
| Blackout | Either | Until 1.0 s after the power | The same | An election, and one view |

So run 6's storm at 5 to 6 s fits the lone edge's wait, and its lone alerts at 30 s fit gateways that wait. That run was not repeated.
No design can help those gateways: an answer would break promise 10, and a refusal brings the same message again. A lone edge's health now names their turbines.

The wait is now 2 s. By then the Go client has left an edge that is only cut off from a sound farm, so that edge has little to raise wrongly.
An alert in the fault's first moments still took 3.7 s (seed 4006243). A leader that was left alone went on believing itself one for 1 s, a stand-in's next review waited for the full second, and its notice gave 500 ms to a ledger that it could not reach. All three are gone.

**The Go client was heard only for a while.** It doesn't wait, but the edge kept every unacknowledged batch, logged it again every 40 s or so, and closed the connection at 64 MiB.
The client then began again from its last acknowledgement, reached 64 MiB, and never sent a live sample again. At 100 kB/s that is 11 minutes into an outage. It was found by reading, since no story is that long.
Now the edge forgets what it owes after 20 s, and closes the connection only when it has a second disk again.

On real processes, `blackout --small` (seed 105, on a machine at load 100) showed every alert 2.2 to 4.5 s after the power. An earlier build had taken up to 125 s, before field entries became cheap to read.
Each task still reads about 45 s of history twice at a restart, once to catch up and once to review the dark span. On a full farm that is processor time, which the simulation can't show.

## Ends and late input

| | Idea | Why not, or why |
|---|---|---|
| A | Each group of edges applies commands to a fork of the ledger's state | Tasks would need no second path. But edges in reach must then agree on the fork, which is a second ledger, and two forks must be merged |
| B | A notice for the end of a pending alert only | The alert that was committed a second before the quorum went would still stay active |
| C | A notice is any start or end that the ledger lacks after 500 ms, and late spans go straight to the edges in reach | **Chosen.** Neither decides anything: the ledger hears of both later, and the task judges them again |

An end is shown only if the task has all the input that bears on it. A false all-clear is worse than a late one, since no webhook takes it back.
An end can't raise an alert's revision, which only the ledger counts. So headquarters orders an alert's copies by snapshot id, revision, and then whether they have ended. Two edges that tell it different things can't undo each other.
Edges commit their notices within 200 ms of having a leader. That is before the link is up, so headquarters doesn't see the end undone by a revision that lacks it.

Reviews share a goroutine with commits, which waited 3 s for a leader that wasn't there. A commit now gives up within 200 ms while there is none.
A slow ledger did the same harm: with syncs of 1.2 s, an alert waited 3 s between its review and the feed. Reviews and the sifting of late samples now go on during a commit.

## Silence

The ledger's standstill counts as deaf, less what the logs show was heard. Gateways also got a fixed 2 s to reconnect, which covered sources that had been heard again. Deleting that was the whole fix. Stricter checks then found more:

| Fault | Cause | Fix |
|---|---|---|
| A blackout of 2 s raised `silent for 1s` on every turbine | A standstill under 4 s was never deaf | It is, if no process has run through it |
| A missed alert (seed 120045) | Gateways took 0.7 s to go from one lone edge to another. Neither log had that, so every count began again | A remnant under 4 s is dropped if some edge ran through it |
| Three invented alerts stood, confirmed (120041) | The only edge that had heard the gateways reported so before the others could read its log, and nothing looked again | The ledger notes who has yet to account for a standstill. Until they have, as live edges, a silence in it is provisional. It is then judged again, and so is any read of that time with an edge away |
| An alert inside a short blackout, or one that moved when an edge returned (4004756) | After a second restart, the edge read its entries from both sides of the dark as unbroken hearing | A stop of the log breaks it |
| A lone edge showed silences for gateways that had just come to it | Their backlog counts as heard at its arrival | Such a silence waits for a leader |
| Three missed alerts, with every gateway cut off and 25 elections (4006477) | Only gateways' entries showed that the farm was listening. With none, each standstill of over 4 s began every count again | An edge that has heard another edge for 4 s is listening. The 4 s let gateways reconnect after a blackout. An edge that hears nobody still can't tell their silence from its own |

Two fixes for the third row were dropped on paper. Keeping the whole standstill deaf until every edge has reported would misdate true alerts whenever one edge never returns.
Holding a report back until its edge has joined would leave the alert confirmed meanwhile.

The old check could not see that row: a sample may have arrived at any time up to its acknowledgement, so an unacknowledged minute allows any silence. The new time limit caught it, as an alert that came 6 s late.

## An old disk that forgot what it was

An edge knew its disk for an old copy by the ledger's note of its last stamp, and kept that in memory. A power cut a second later (seed 120377) made the log look whole:
its newest stamp was now past the note. With the other copy away, reads blamed the source, and reviews withdrew confirmed alerts.
The log now lists the spans in which it was stopped. A noted stamp in one of those gives it a new date of birth, on disk, and from there it is treated like an empty disk.

## The limits in the check

Each start or end of a fault may hold an alert up for 3 s, plus eight syncs. So may the end of a blackout or a stall.
With two edges away, an alert waits for one of them if it looks back to before they went, or works across turbines or on silence. A disk that was lost in the last 15 s counts as away.
Survivors recall that past only from batch gateways that have had to move, and without acknowledgements that takes over a minute.

Judging that trickle had a cost that no seed showed, since the checks allow a provisional alert that is later withdrawn. On real processes, an episode that had cleared a minute before rang twice more.
A review took the ledger's alert as given where its samples were missing, but the detector still had the calm from before it, and cleared it at once. It now forgets that.
An edge with no leader also shows nothing new from incomplete input in a time that the ledger has judged.

The limit also found that an edge which restarts with no quorum kept its feed waiting for 10 s, in case a leader appeared. It now waits 1.5 s unless it can reach most edges.
And a task that fetched before its channel's feed had started got only as far as 30 s ago, and was left to wait for a push. With the gateways still off that took 2.5 s, and behind a slow clock 14 s (seed 4004753). A feed now announces where it starts.
I first took one such case for the frontier's usual wait, and widened the check. That was taken back.
An edge with a full disk went on sending its gateways' samples to a dead primary, though a sound edge was in reach (60203). It now places the work on the others.

## Wrong guesses

- That run 6's 30 s were reviews which waited for the ledger. Those did wait, but the table shows that the gateways alone account for it.
- That a blackout's slowness would show in virtual time. It is 1 s there, and was processor time all along.
- That a story of a short blackout failed on the old code. With 1 s of dark it passed, since silence is judged at ticks. It needed 2.2 s.

## When the only listener is lost

In one order of seed 213050, a silence of 14 s raised no alert. One edge was frozen, one stuttered and heard nobody for over 4 s, and the third heard every other gateway.
That one lost power for good before there was a quorum again, so it never told the ledger, and 8 s stayed deaf.

The first answer was that no design could do better, and the check was changed to excuse it. An independent review refused that: the trace showed the third edge talking to the second for 13 s more.
So the check is as it was. Each edge's status now carries its latest time of hearing, and any edge that has seen it can tell the ledger.
