# K7: after a restore, a webhook's message that was neither delivered nor in the backup is lost

**Found by** the authors, in designing restores.

**Cause.** Only the archive knows what was delivered, and the alerts that farms send again are not announced.

**Why no fix is possible.** Take two histories: in one the message was delivered just before the archive was lost, and in the other it was about to be. The backup and the farms are the same in both, so the restored HQ does the same in both. It either loses the second's message or repeats the first's. A repeat can't have the first one's id, since that depends on which events were gathered into it, so receivers could not drop it. Telling farms of each delivery would only shorten that time.

**The choice.** Nothing is repeated. A restore from last night's backup would otherwise call people out again for a whole day's alerts, to save the few of the last seconds. All of them are on the pages. Alerts that HQ had never acknowledged are announced as usual.

**State.** A stated limit of restores, in [webhooks.md](../../docs/webhooks.md#delivery). It breaks none of the promises: the alert and its snapshot are kept, and a message is said to survive a crash or the loss of a machine, not that of the whole archive.

**Test.** `TestARestorePutsActiveAlertsRightAndRepeatsNoWebhook`, in `internal/hq`, holds the choice.
