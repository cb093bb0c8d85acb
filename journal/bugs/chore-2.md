# chore-2: Confirming a backup's accounts before the farms connect revives a revoked token

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Revoke an admin's token, and see the farm refuse it. Lose the site. Run the runbook's three lines in a row: `init --from`, start, `users confirm --yes`.
- **Expected:** 401, once the farm has shown its later list.
- **Got:** 200 at HQ and at the edge. The farm connected 9 s after the confirmation, which gave no warning that a farm was unheard. `fleet` has only its general advice to make changes again.
- **Cause:** `Narrow` removes only accounts that are still `Unconfirmed`, and `ConfirmAccounts` (internal/web/signin/accounts.go) doesn't ask whether farms were compared.
- **Note:** docs/access.md does say "Let the farms connect first". The runbook and `init`'s own output don't.

**Fix.** A confirmed account stays marked as `Restored`, and a farm's later list still ends it. So that no farm can lock people out for ever after, each has that say once for each restore, and only with the seal of a lost change. `users confirm` names the farms that have no link.
To refuse the confirmation until every farm had connected was rejected: one farm with a dead link would keep everybody out.

**Test.** `TestAFarmThatConnectsAfterTheConfirmationStillEndsARevokedToken` in `internal/hq`.

**Limit.** Between the admin's confirmation and the farm's connection the token works at HQ, which can't know better.
