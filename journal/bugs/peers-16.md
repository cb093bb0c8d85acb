# peers-16: somebody who was removed at the provider kept access for 15 minutes

**Found by** an independent test against other makers' programs, and again as office-4.

**It showed** with a provider that takes the client's secret only as HTTP Basic.

**Cause.** After `invalid_grant`, the library tried the secret in the form, and gave only that answer: `invalid_client`. That passed for an outage.

**Fix.** The way that worked at the sign-in is kept with the session. Discovery can't settle it, since it lists the provider's ways, and not the client's.

**Test.** `TestProvidersOfEverySortLetInJustWhomTheyShould` in `web/signin`.
