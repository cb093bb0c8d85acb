# chore-4: A restore takes webhooks back to the backup's, and nothing says so

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Remove one webhook and add another. Restore and confirm. A critical alert comes.
- **Expected:** The new webhook hears of it, or `fleet` names the loss.
- **Got:** Only the removed one hears. `fleet` shows no problem, and `doctor` exits 0. "Restoring" doesn't list webhooks among what goes back.
- **Cause:** A change of webhooks or retention doesn't raise the configuration's version, which is all that `restore.Losses` goes by.

**Fix.** Each change of HQ's own settings now goes to the farms as a deposit, encrypted with the archive's key (internal/hq/restore/policy.go). Each webhook has the time of its last change or removal, so a deposit, another farm's older one and an admin's changes since the restore merge in any order.
Only to raise the version would have given a warning, while the duty desk still heard nothing. A farm's waiting alerts cross before its deposit, so a webhook that comes back is told of those.

**Tests.** `TestChangesOfWebhooksComeBackFromAFarm` and `TestAWebhookThatComesBackHearsOfTheAlertsThatCameFirst` in `internal/hq`.

**Cost.** A change of webhooks, company sign-in or retention sends the configuration to every farm, as a new token does. A removed webhook may hear of the alerts that cross first, since alerts wait for nothing.

**That was not all.** The case stops HQ within milliseconds of the change, so no farm had it. Nothing can show such a change, so after any restore of an HQ with webhooks `fleet` asks for a check of them, until its settings are next changed or for seven days.
That breaks no promise: the only disks that had the change are gone, the manual says that only changes which had reached a farm come back, and nothing shows as well that isn't.
