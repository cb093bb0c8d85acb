# clock-8: samples that fit both sides of a step back can be put on the wrong one

**Found by** the simulation, in seeds 71001122, 71002008 and 71002142.

**In one flush.** A clock stepped back by the length of a flush, just after that began. The samples before the step so had the lag of all later ones. Those that followed a later gap did not seem to go back, and showed them to be live.
Nothing that comes after a step back now speaks for what came before it. Where two links fit equally, the order within a message decides.

**In a shuffled backlog.** Two messages with the same stamps can change places, and leave the same stamps and arrivals. The one that came nearer wins, which is chance. They were `estimated`, or `as_sent` if the step put the clock right. Both are now `unverified`.

**Tests.** `TestTheStartOfAFlushStaysBeforeItsStepBack` in `edge/dating`. `TestSamplesThatFitBothSidesOfAStepBackAreUnverified` in `edge/ingest/field` plays both worlds.

**Two worlds.** After a wrong choice an alert is a step early or late, and `unverified`. If it breaks up a fault, as in seed 71002008, an alert with `for` is missed, and there is no alert to mark.
Only the values could tell, and three short faults give the same ones. So the coverage of each rule that reads such samples lists their times and turbines as `ambiguous`.
The edge that marks them tells the ledger before it logs them, since after a crash no later look would find them new. A mark that a later look takes back stays listed.
`TestARuleSaysThatItMayLackAnAlertAcrossAStepBackInBothWorlds` plays both, and `TestAStepBackOrAShuffledBacklogAloneIsNotAmbiguous` wants nothing listed otherwise.

**That showed an untrue mark.** A look in the middle of a right clock's shuffled backlog, with part of it settled, made runs that filled each other's gaps. They passed for runs that lay on each other, in 91 of 3,000 drawn backlogs.
Only samples for the same times now count. A better guess at the step was tried for messages of one or two samples, and failed while few had come, so those get no such mark (`TestNoLookMarksARightClocksBacklog`).
