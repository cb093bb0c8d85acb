# K14: an earlier alert whose samples are lost takes a confirmed one into its episode

**Found by** the fuzz of tasks, in seeds 131 and 272.

**Causes.** A review takes as given the alerts whose samples are lost.

- In 131, a cut-off edge's false alert was so taken. Only the run that did that knew it for unproven. The next took its episode for real, and withdrew the true alert within it.
- In 272, a review waited 28 s for its input, with the alerts that it had been given at its start. Meanwhile the front ended one and raised another, and their samples were lost.

**Fix.** The ledger keeps that an alert is unproven. A review that lacks samples takes the front's alerts afresh before it passes into newer time.

**Cost.** A finding and the ledger's alert each have one more field.

**The fuzz's excuse** (K103) was any earlier unforeseen sample of that turbine. It is now one that came between the alert's raising and its withdrawal, within its look-back or that of the episodes which lead up to it.
That showed one more failure in 1,200 stories with lost samples: see [core-7](core-7.md). To count from the confirmation's commit was wrong, since a command may wait a minute for a quorum.

**Tests.** Both seeds, which every run of the fuzz now plays.
