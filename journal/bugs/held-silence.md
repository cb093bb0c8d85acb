# held-silence: silences ring for gateways that the farm holds back

**Found by** the runs for [brink-1](brink-1.md), with each edge at a quarter of a core for three minutes.

**How it showed.** 133 provisional silences were raised for gateways that had samples to send, against 163 before that fix. The runs ended before they showed whether those are withdrawn.

**In the simulation** they are confirmed. A gateway that waits for each answer sends nothing while an overloaded farm owes it one, and `silent` goes by arrivals.

**On real processes** one ordinary fault is enough. A gateway with a long timeout waits out its edge's freeze of 30 s, and its silence was confirmed.

**Cause.** The farm knew only when it listened for all gateways at once.

**Fix.** Each edge notes whom it holds back (`edge/ingest/holds.go`), and lists that in the ledger before it accounts for that time.

| Held back | When |
|---|---|
| The kinds of which one gateway has sent samples | One wait has lasted for 1 s, at the door, at the gate or for an answer, and its periodic samples have not kept pace with the clock. That lasts until they do, or for as long again, up to 10 s |
| The same | It has stayed with an edge through a freeze, and had sent meanwhile |
| A twin's | Two edges hold it back |
| All | Half of the edges are crowded, get no answer from the ledger in time, and have lately been slow to open a connection. In the first story, no handshake ever ends, so no edge learns who is waiting |

A silence that falls due in a hold waits for its end, and coverage lists that time. One that was found before the ledger knew is judged again, and is not announced while the hold may be going on (`edge/flow/held.go`).
Holds are stored among the readers' outages, under causes that 0.6.0 keeps and passes over. So no format has changed.

| Not chosen | Why |
|---|---|
| Start the count afresh, as after a blackout | A second's wait every ten minutes would keep `silent for 1h` from ever ringing |
| Pause the count | How far back a review must read would have no bound |
| Take any slow handshake for a hold | A port scanner would end all silences |
| Let one starved edge speak for all gateways | One slow edge would make every true silence late |
| List each hold as late input | Every task of silence would be reviewed each second, just when the farm is behind |

**The first version hid true silences,** with no fault at all. An independent test found that within an hour. Short waits added up if they followed each other closely, and only a periodic sample ended them.
So a gateway of 19 changes a second was held back for good. One that had brought no known sensor stood for the whole farm, and any other for whole lanes, which it may share.
Now only a single long wait counts, and only for kinds of which some edge that held the gateway has had its samples. The finder's stories pass on real processes, and `TestWhenAGatewayIsHeldBack` has their cases.

**Two more of its own,** from the same test.

- One token may have a connection for each turbine. A wait at one edge held all of them, so a hold is now for the turbines that the gateway has sent that edge. Only their kinds add up over edges.
- A task that moved during a hold took its own start for the silence's. A run now reads from before the hold: `TestASilenceWaitsOutItsHoldAndKeepsItsStartIfItsTaskMoves`.

## Evidence in place of waiting

That fix left two faults, which an independent reader named. Only a wait of 1 s counted, so many short ones still gave a confirmed false silence.
And a hold put true silences off without bound, and lost those that ended meanwhile. Each cure for the first made the second worse, since a hold had no way to end but time.

**Made good.** While a hold lasts, the edge lists for which of its time the gateway has brought periodic samples of each turbine that are now on two disks (`edge/ingest/amends.go`).
There a sample counts as if it had come on time, and a silence needs no waiting. The task judges that time again, unless every key was steadily heard, and the alert gets the time at which it fell due.
A gap in all of a gateway's samples makes nothing good, since a gateway that polls and sends in one loop takes none while it waits.
An edge that was parted asks the logs before it lists its holds, since its gateways have gone on elsewhere. This too is stored among the outages.

**Holds could then be wider.**

- Short waits add up while they take most of a gateway's time, are for new samples, and it falls behind (`edge/ingest/strain.go`).
- Pace goes by turbine. One connection that kept pace had ended the hold of another that was never answered, and two with different lags had passed for a backlog that gains.
- A twin's hold at one edge puts nothing off. But it keeps a silence provisional, and what it makes good withdraws a false one. That ends the false silences of [twin-old-copy](twin-old-copy.md).

| Not chosen | Why |
|---|---|
| Date the alert when the evidence comes | The ledger would need each gateway's progress at every moment, and one that has ended by then would still be lost |
| Take any gap in a sensor's own times for a silence | The gateway that skips its polls would be silent again |
| Let a backlog make a hold good whenever it comes | A silence that had waited the hold out, and been confirmed, would move |
| Let any edge make good what another holds | A connection that is served would vouch for another turbine's that is not |

**What failed on the way.** Reviews of silence leave late samples out, to save work, so the first version saw the evidence and not the samples. They now read in full where a hold is made good.
With a slow ledger, a silence was announced at what only seemed a hold's end. It now waits until every live edge has accounted for a later time.

**Three bugs of its own,** which an independent test found within ten minutes, and one older. Their stories now pass on real processes.

| It showed | Cause | Fix |
|---|---|---|
| A source's own backlog withdrew its true silence, if its concentrator had been held at any time in the count | Any sample of a time that was made good counted, whenever it came | It counts only until its hold's end, by when it has been heard if it is the farm that kept it waiting |
| False silences of a device with a slow clock, and of lines with no times | Their backlogs have no times in the hold, and the other sensors vouched for them | A turbine makes nothing good for a minute after its sensors' times have disagreed |
| One of a connection that skips its polls | Another turbine's connection vouched for it | It goes by turbine. The others speak for one that has stopped only after 10 s and two rounds of messages |
| One of each switch, just after a freeze. This was older | A switch is heard at its next restatement, and the hold ended before that | The hold of a gateway with switches lasts a second after it has caught up |

The same test had a slow upload of history, with answers of 1 ms, hold back all its token's turbines. Short waits now count only for samples near the furthest that the gateway has come.

Reading for the switches found another. A hold left out a switch that the gateway had reported to another edge, or before a restart, so a freeze gave it a confirmed false silence, as real processes showed.
A hold now covers all that the ledger notes the gateway to have reported: `TestAHoldCoversASwitchThatWasReportedToAnotherEdge`.
A freeze that came between a message and its answer made no hold at all, since only one that was read on waking showed that its gateway had stayed. Two of twenty gateways had confirmed false silences so.
The answer now shows it too: `TestAGatewayWhoseAnswerAFreezeDelaysWasHeldBackUnlessItHasLeft`. That is for field gateways, and batch ones were not tried.
The finder still saw two switches' false silences just after a freeze, in one run with the fix in the table. That did not show in six more runs, and its cause was not found. A review that takes an unannounced alert as given was a wrong guess.

Another independent test showed the price of the table's second and third rows: a true silence that ends within a hold is lost again if its whole turbine was dark, or had sent old or untimed samples in the minute before.
Release 0.6.0 rang those, and the false ones with them.

**Cost.** A true silence waits for as long as its gateway takes to bring that time. While a gateway falls behind, each task of silence with a quiet key is reviewed again and again, as other tasks are for its late samples.
With all edges stopped for 1.7 s at a time, a dead gateway's came 29 s later than with no holds. A silence can still be shown as provisional while its edge is frozen, or the farm has no quorum, and then be withdrawn.

**Open.** Nothing is made good while all gateways are held, by an edge that a gateway has just turned to, or for a turbine whose samples are over 3 s apart, or whose times disagree. A silence then waits for the hold's end, and is lost if it ends first. Coverage lists that time.
`TestKnownASilenceThatEndsWhileItsGatewayRoamsRings` is an expected failure.
So is seed 731000186: a twin's only stream sends live samples first, which ends its hold, and its backlog comes too late to withdraw a false silence.

An independent test on crowded cores had a frozen edge give its first answers over 0.5 s after waking. Five of twenty gateways had confirmed false silences, and twelve lost a true one. The program from before the second fix showed none in two runs.
The likely cause, by reading, is older than that: only a write that is read within 250 ms of the waking notes a hold. To drop that limit would take a gateway that has left for one that has stayed, if its hang-up is read late too, and withdraw true silences of the whole freeze. Without the limit the script passed two runs of two on crowded cores, against one of two with it, and none of two before both fixes. That was too little to keep it on, and this case has no test.
The same tester saw false silences of a gateway that knows one edge, and tries it again and again through its freeze. Those are older too.

**Not covered,** by reading. An edge that restarts before there is a quorum forgets the holds that it had not listed. The ledger keeps a gateway's last 256.
A wait at the door by a gateway that no holding edge knows is no hold. Nor is one of a periodic sensor that it has not sent to the edge at which it waits.
Connections that share a token and a host pass for one gateway. So one that waits can put off another's silence, and one that keeps its samples can vouch for another of the same turbine that skips its polls.

**Tests.** The stories of `held_silence_test.go`, of which five failed before this second fix, `TestWhenAGatewayIsHeldBack`, `TestWhatAGatewayMakesGoodOfItsHold`, `TestASilenceWaitsOnlyForWhatIsNotMadeGood`,
`TestWhoseSilenceAHoldPutsOff` and `TestAGatewayThatWaitsOutAFreezeWasHeldBackUnlessItHasLeft`.
The simulation's pause only holds a machine's network, so the freeze was played on real processes: confirmed before, and withdrawn now.

**The check.** The simulation takes a listed hold only where a farm in trouble kept a gateway of the alert's own sensors waiting, or any in an overload (`mayBeHeld`).
An independent reader found that it first added up all gateways' short waits, and then that it went by turbine. It now takes one gateway's short waits only while that falls further behind.
A sample that was taken and sent in such a time may count at its own time, and the seeds from 731,000,000 draw these stories, and fail a silence through which one waited.
Seed 731000186 showed that a Sparkplug node, which opens each try with a live birth, cut its own hold short. It no longer does while its last message is not kept.
Seed 731000140 had, on one commit, a late and false silence after an overload, for a batch gateway whose sample waited 8 s. Its cause was not traced, and that check leaves overloads out, since they also delay what no edge has read.
The test bed's check and the audit's still go by turbine, and take no short waits.

## Three fixes that were taken out

The fixes above for a slow upload of history, for a switch that was reported to another edge, and for an answer that a freeze delays are **not in 0.7.0.** So those three bugs are open, and the first was made by this release's earlier fix.
With them, seed 978000027 failed CI: one revision called 0.1 s `not_dated`, though no stamps had gone back. That looks like [seed-978437100](seed-978437100.md) in another order of goroutines, and was not traced.
There was no time to mend it, so the program went back to that of e369b093, which had passed. **That hides the seed's fault, and doesn't mend it.** The fixes and their tests are [a patch](../../experiments/later-holds), so these three have no expected failure.
