# notify-1: a receiver that took no messages showed only in the log

**Cause.** Only the leader's loop knew of a failure.

**Fix.** It is stored beside the queue until the receiver answers, so every HQ machine lists it.

**Test.** `TestAFailingWebhookShowsAtEveryMachineUntilItIsMended`.
