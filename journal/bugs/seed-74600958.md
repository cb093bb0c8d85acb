# seed-74600958: an alert is missed after a field clock's step back and a blackout

**Found by** a sweep of 1,000 new seeds on 835b3df5. It fails on 0.5.0 too.

**How it shows.** The farm is dark from 4 s to 39 s. A gateway is off from 21.5 s to 29.5 s, loses what it had not sent, and comes back with its clock 12 s slow. A rule compares its turbine with the farm, and lacks an alert that the true times give.

**Cause.** The farm has stamps up to 0 s, and then from 17.9 s on, always 12 s late. A right clock behind a delay of 12 s gives the same, so the samples rightly stay at their stamps, `unverified`. Two things were wrong.

- The check held that the farm could have seen the step, since the clock had shown 17.9 to 21.5 s twice. But the first run had never been sent.
- The coverage listed as `ambiguous` only the samples that had come with the steady delay, and not the backlog that led up to them. That is as far out of step. In this seed the listed span happened to hold the fault's true time. After a longer blackout, an alert could be missed with no word.

**Change.** A delay now says where its backlog begins, and the rule lists that too.
The check counts an overlap only if the farm has both runs: acknowledged, in a record, or in its logs. Wherever the farm has what shows a step, it is as strict as it was.

**Two worlds.** The alert itself can't be had: moving these samples would misdate those of a gateway that is only late. An admin's offset moves them, and raises it.

**Test.** `TestABacklogThatLeadsUpToASteadyDelayIsAmbiguousInBothWorlds` plays both, and the seed.

**A reader's verdict: ended, after one more fix.** The check is rightly replaced, since an acknowledged first run counts whether or not the farm kept it. The worlds are those of [seed-71850548](seed-71850548.md), whose expected failure stays.
But if the lane moved between the backlog and the steady delay, its new edge knew only its own look-back. Coverage began at 48 s and not at 18 s, so the alert was still missed with no word.
The ledger now keeps where each run of late samples began (`state/lateruns.go`), and edges report only changes to that. To read the logs back was not built: a clock that is always slow would have no end to find. The test has each edge die at that time.
