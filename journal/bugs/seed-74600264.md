# seed-74600264: a story ended before a record's revision was due

**Found by** a sweep of 1,000 new seeds on 835b3df5.

**How it showed.** Every gateway reboots as the farm loses power. One edge has a batch that was never acknowledged, and is away until 111.2 s. At the story's end, one record had those samples and another listed them as `source_silent`.

**Cause.** The check was wrong. The edge reports the batch on its return. The small record is revised at 112.4 s, and the large one at 125.0 s, after the 10 s that a record waits for more news. The story had ended at 121.2 s.
Earlier audits download no samples, so they took that one for lost, and found nothing to wait for. They did wait for a record's own pause, but not for news that another record had shown first.

**Fix.** While a record lacks a sample that the farm may have, a story goes on until 17 s after any record's last revision. The last audit is unchanged, and still fails if the revision has not come by then.

**Test.** The seed, in `once_failed.txt`.

**A reader's verdict: ended.** Only the wait before the last audit is longer, and under the same cap. No assertion has changed.
