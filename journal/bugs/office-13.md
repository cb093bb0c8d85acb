# office-13: a hung provider held up alerts on live feeds

**Found by** an independent test of the API, access and webhooks.

**It showed** as alerts up to 3.6 s late, each minute.

**Cause.** The feed checked its account in the loop that sends.

**Fix.** That check has a goroutine of its own.

**Test.** `TestAHungProviderHoldsUpNoFeed` in `web/signin`.
