# peers-15: a provider that refused offline access gave no sign-in

**Found by** an independent test against other makers' programs.

**It showed** with oidc-provider, and a stand-in for Keycloak.

**Cause.** The provider's list of scopes was taken for what each person may have.

**Fix.** After such a refusal, the browser goes back without that scope.

**Test.** `TestProvidersOfEverySortLetInJustWhomTheyShould` in `web/signin`.
