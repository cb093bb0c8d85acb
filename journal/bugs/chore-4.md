# chore-4: A restore takes webhooks back to the backup's, and nothing says so

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Remove one webhook and add another. Restore and confirm. A critical alert comes.
- **Expected:** The new webhook hears of it, or `fleet` names the loss.
- **Got:** Only the removed one hears. `fleet` shows no problem, and `doctor` exits 0. "Restoring" doesn't list webhooks among what goes back.
- **Cause:** A change of webhooks or retention doesn't raise the configuration's version, which is all that `restore.Losses` goes by.

**Open.** No fix has been tried.
