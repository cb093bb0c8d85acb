# screen-26: a mended receiver's next alert waited for the retry that was due

**Found by** an independent test of the pages in a browser.

**How it showed.** The page said "Accepted" of a test, and the waiting alert came minutes later. That word also stayed after later failures.

**Cause.** The sender slept through its pause, and only the leader knew of it.

**Fix.** An accepted test deletes the stored failure, and the sender looks at that each second of its pause. The page drops the stale word.

**Test.** `TestAnAcceptedTestEndsAReceiversPause`.
