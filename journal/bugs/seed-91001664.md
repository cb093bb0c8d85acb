# seed-91001664: a complete record gets its late samples only after 10 minutes

**Found by** a sweep of new seeds.

**How it showed.** A switch's gateway came back from an outage, with changes in the window of a complete record. They reached headquarters in 2 s, but no revision followed.

**Cause.** Another gateway shuffles each 5 s, so its stamps go back in every flush, and its edge reports a short doubt. A blackout came between one such report and its end.
A complete record [is not revised](seed-71650030.md) while samples that went back into its window may move out again, for up to 10 minutes.
The lane's next primary ends a left-over doubt once its source has shown its times. But for kinds that no rule reads, it did so only if the doubt was of a backlog.

**Fix.** It ends those too, after a last look (`haveAllShownTimes` in `source/leftover.go`). All of the doubt's kinds must have shown their times, since it doesn't say whose stamps went back.

**A wrong guess** was that this would make the seed pass. A second doubt was left when an edge took its lane back, and a source that shuffles is never on time for 15 s in a row. So such a doubt lasts its whole minute, and the story had ended before.
The story now [waits for that](../changed-checks.md#a-revision-behind-a-left-over-doubt), and the revision comes 49 s after the samples.

**Tests.** `TestALeftOverDoubtOfUnreadKindsEndsOnceTheyAreAllOnTime` fails without the fix. So does the seed, with the longer wait too.
