# twin-signs: a twin's lagging stream hides a switch's silence

**Found by** an independent test of the core. It is a missed alert, with no machine at fault.

**How it showed.** One stream was held from 10 to 26 s, and the source was dark from 20 to 33 s. `read door | alert if silent for 8s` never rang.

**Cause.** Only periodic samples were sifted for copies. The lagging leg's changes, its signs of life for another lane, and its heartbeats were each heard on arrival.

**Fix.** A lane's primary remembers for which source times each leg has shown life (`edge/series/twinsigns.go`). What comes over 1 s late is marked, and not heard, if the other leg has shown life then and its own has not.
A heartbeat's sign may be dated by its arrival, so a twin's now carries its source's time too. After a lane's move the primary asks its log, and after a hand-back the taker asks all logs, as for [twin-old-copy](twin-old-copy.md).

| Not chosen | Why |
|---|---|
| Compare signs as samples are compared | Each leg's are cut differently, and other lanes are told only once a second |
| One time for both legs, up to which life has been shown | After a clock's step back, both legs would pass for copies |
| Hear none of a twin's late signs | A twin whose legs both lag would be silent |

**It broke another case,** which an independent test found. After its edge's restart, a leg's own past looked like the other leg's. When the clock then stepped back, both legs passed for copies, and the switches were silent.
A leg is now no copy until it has got beyond its own latest time, and one that goes back forgets what it had shown after that: `TestATwinsClockThatStepsBackIsHeardAfterItsEdgesHaveRestarted`. A restart both before and after the step is not covered.

**Cost.** A lagging leg's own resend is still heard, as a lone gateway's is. A copy that is under 1 s late can date a silence that much later. Release 0.6.0 passes over the marks on signs and changes.

**Tests.** `TestALaggingLegShowsNoLifeOfASwitchUnlessItIsFirst`. The finder's story passes on real processes, with all three turbines at 27 s. The paths for a lane's move have no test of their own.

**And that fix broke a third,** which an independent test found. A leg that sends its backlog newest first goes back too, so its older copies were heard.
The question is whether a leg has been at a time before, and its latest time alone can't say. It now also remembers the pauses that it has skipped, and what it fills in there is a copy in any order.
Before a process's first time, a backlog goes on falling, and a clock jumps back once. `TestALegThatSendsItsBacklogNewestFirstShowsNoLife` failed before, and both finders' stories pass on real processes.
An independent test then had the only living leg step back into its own pause, and pass for copies. A leg that keeps one lag goes at a clock's pace, so it now fills no pause: `TestALegThatStepsBackIntoItsOwnPauseIsHeard`. Its first sign after the step is still unheard.
