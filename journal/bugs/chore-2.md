# chore-2: Confirming a backup's accounts before the farms connect revives a revoked token

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Revoke an admin's token, and see the farm refuse it. Lose the site. Run the runbook's three lines in a row: `init --from`, start, `users confirm --yes`.
- **Expected:** 401, once the farm has shown its later list.
- **Got:** 200 at HQ and at the edge. The farm connected 9 s after the confirmation, which gave no warning that a farm was unheard. `fleet` has only its general advice to make changes again.
- **Cause:** `Narrow` removes only accounts that are still `Unconfirmed`, and `ConfirmAccounts` (internal/web/signin/accounts.go) doesn't ask whether farms were compared.
- **Note:** docs/access.md does say "Let the farms connect first". The runbook and `init`'s own output don't.

**Open.** No fix has been tried.
