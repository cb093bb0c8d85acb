# office-19: an account that was limited to a farm during headquarters' upgrade was spoilt

**Found by** an independent test of the API, access and webhooks.

**How it showed.** After a machine on 0.3.0 had changed the accounts, it had no farms and a role that allows nothing.

**Cause.** Changes of the accounts never waited for the upgrade.

**Fix.** A change that limits an account to farms is refused until every machine is upgraded. Revocations still go through.

**Test.** `TestHeadquartersIsUpgradedOneMachineAtATime`.
