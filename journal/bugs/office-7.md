# office-7: a leader that woke from a freeze opened a resolved incident again

**Found by** an independent test of the API, access and webhooks.

**It showed** in one waking of six, as one more trigger at PagerDuty.

**Cause.** It sent the stored message from its own stale archive, before it learnt that it had been replaced.

**Fix.** Each attempt first passes a barrier, and checks that this machine still leads.

**Test.** `TestALeaderThatMayHaveBeenReplacedSendsNothing` in `hq`.

**Left.** A freeze in the moment between that check and the request still sends it late. Only a receiver that goes by ids can tell.

**Cost.** A round trip among HQ's machines for each message.
