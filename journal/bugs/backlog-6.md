# backlog-6: after a backlog, a record stays `not_checked`

**Found by** `windsnap bench backlog --seed 8802`, in one full-size run on an overloaded computer, after [backlog-5](backlog-5.md)'s fixes.

**It showed** in 3 of 201 records, all of one turbine and from the outage. They listed nothing but `not_checked`, and were still partial when the run ended, about four minutes after the last gateway had caught up.
A run with 24 turbines had none.

**Cause.** An alert is `Checking` until `hasAnswered` in `edge/uplink/updated.go` holds for each of its late spans.
One way to hang that was found. A piece could be on its way in an edition before the scheduler heard of that. Its span was pulled again, and told as `not_arrived`. The first piece then made it saved, so it had no retry, and later editions passed it by too.
Such a span is no longer pulled again. `TestAnEditionThatWasSentBeforeItWasWantedIsAnswered` holds that.

`TestEachEditionCrossesAndIsAnsweredWhateverTheOrder` plays 1,000 orders of listings, pulls and answers, and hangs in the same way without that fix.
A gap could also wait for good for a seam that an edition left as it was. `TestAGapWaitsForNoEditionThatLeavesItsSeamAsItIs` holds that.

**State.** Mended. The next full-size run ended with all 201 records complete.
