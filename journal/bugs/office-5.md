# office-5: a failover of HQ paged for a link that was up

**Found by** an independent test of the API, access and webhooks.

**It showed** as a page 36 s after the link's return, and `link_restored` after 56 s. An outage of 100 s with a failover in it was never told.

**Cause.** A new leader did nothing about links for its first minute.

**Fix.** It looks from the start. Only `link_lost` waits, and for a minute since this machine started or last turned farms away.

**Test.** `TestAFailoverDelaysNoNewsOfALink` in `hq`.
