# warden-19: of two new recipients, only the first got what waited

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** A failing chat webhook was edited into mail to two people. The second never got the alert that waited.

**Cause.** Each old queue went to one newcomer, by its place in the list. The rest began empty, and a queue that nobody took was dropped, even if it was the only one with messages.

**Fix.** The edit copies to every newcomer the queue that is furthest behind, among those of the recipients who have gone, and empties the others.

**Test.** `TestEachNewRecipientGetsWhatWaitedForThoseWhoHaveGone`.
