# office-19: An account that is limited to a farm during HQ's upgrade is spoilt

**Found by** an independent test of the API, access and webhooks.

- **Steps:** Two of three machines run 0.4.0. A token is made there for farm 1. Any account is then made at the machine on 0.3.0, and the upgrade is finished.
- **Expected:** The token works, or was refused at first.
- **Got:** It gets 403, and is listed as `limited responder` with no farms. By the code, giving such a person their role again gives them every farm.
- **Repeats:** 2 of 2. Control: both changes are made at upgraded machines.
- **Cause:** `HQ.Edit` in internal/hq/config.go calls `needUpgrade` only for rules and the catalogue. 0.3.0 writes the accounts back without `Farms`.

**Open.** No fix has been tried.
