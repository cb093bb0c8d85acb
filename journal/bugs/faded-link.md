# faded-link: a small record takes over 2 s on a faded link

**Found by** `TestByHandGivesWayToAlerts`, in 3 of 72 runs. On a link of 20 kbit/s, with six snapshots by hand waiting, an alert's record was not complete 2 s after its window.

**Cause.** Not traced. Two seconds are only four full packets there, so one that is lost or already queued may be enough.

**Test.** `TestKnownAPictureIsPromptOnAFadedLink` is the whole story, with its 2 s. The ordinary test plays it too, and wants the record in 5 s, which is before the link recovers.
