# K7: after a restore, a webhook's message that was neither delivered nor in the backup is lost

**Found by** the authors, in designing restores.

**Cause.** Only the archive knows what was delivered, and the alerts that farms send again are not announced.

**Two histories.** Take two histories: in one the message was delivered just before the archive was lost, and in the other it was about to be. The backup and the farms are the same in both, so the restored HQ does the same in both. It either loses the second's message or repeats the first's. A repeat can't have the first one's id, since that depends on which events were gathered into it, so receivers could not drop it. Telling farms of each delivery would only shorten that time.

**Fix.** An alert that a farm sends again is announced again if it is active and unacknowledged, in a message that says that it may be a repeat. That is true in both histories.
At first nothing was repeated, so that a restore from last night's backup would not call people out for a whole day's alerts. But that could leave a standing fault with nobody told. Ended and acknowledged alerts are still not repeated.

**Test.** `TestARestorePutsActiveAlertsRightAndRepeatsOnlyWebhooksThatMayBeLost`, in `internal/hq`.
