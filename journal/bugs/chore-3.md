# chore-3: After a restore, a company group has its old role again, with no confirmation

**Found by** an independent test of the operator's tools.

- **Steps:** Set up company sign-in (a mock provider on loopback). Back up. Take the role from the group, and see its member refused. Restore, and don't confirm.
- **Expected:** Refused until `users confirm`, as the local admin is.
- **Got:** The old session is an admin's again, as is a new sign-in, which made a new admin's token. The real admin's token gets 401 meanwhile. Neither `fleet` nor `users list` mentions the grants.
- **Cause:** `doubtAccess` (internal/hq/restore/accounts.go) marks only `State.Accounts`. An account from `Provider.Account` is never `Unconfirmed`, and no farm knows the grants.

**Open.** No fix has been tried.
