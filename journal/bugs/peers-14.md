# peers-14: `prompt=consent` shut out people who may not consent

**Found by** an independent test against other makers' programs.

**It showed** with a stand-in that acts as Entra ID is reported to.

**Cause.** Every sign-in had that prompt.

**Fix.** The first attempt has none. A second has it, only if the first gave no refresh token.

**Test.** `TestProvidersOfEverySortLetInJustWhomTheyShould` in `web/signin`.
