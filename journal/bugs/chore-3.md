# chore-3: After a restore, a company group has its old role again, with no confirmation

**Found by** an independent test of the operator's tools.

- **Steps:** Set up company sign-in (a mock provider on loopback). Back up. Take the role from the group, and see its member refused. Restore, and don't confirm.
- **Expected:** Refused until `users confirm`, as the local admin is.
- **Got:** The old session is an admin's again, as is a new sign-in, which made a new admin's token. The real admin's token gets 401 meanwhile. Neither `fleet` nor `users list` mentions the grants.
- **Cause:** `doubtAccess` (internal/hq/restore/accounts.go) marks only `State.Accounts`. An account from `Provider.Account` is never `Unconfirmed`, and no farm knows the grants.

**Fix.** A restore marks the provider `Unconfirmed`, which refuses its sessions and sign-ins. `fleet` names it, and `users confirm` lists each group and confirms them. A later version also comes back from a farm ([chore-4](chore-4.md)), and waits for a confirmation too.

**Tests.** `TestGoingBackRevivesNoGrantOfCompanySignIn` in `internal/hq`, and `TestGrantsFromABackupWorkOnlyOnceTheyAreConfirmed` in `internal/web/signin`.
