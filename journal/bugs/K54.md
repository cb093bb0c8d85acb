# K54: a restore undoes later removals of people and tokens

**Found by** the authors, in designing restores.

**Cause.** People and tokens are in the archive, and a restore makes that the backup's.

**Why no safe fix is possible.** What was removed after the backup is known only to the lost archive and to the farms. A farm's word can't be taken for it: one stolen edge could then remove every admin, and every other farm's gateways, where today a farm writes only as itself. A list on HQ's own disk goes with that disk, and would keep a restore from undoing removals that were made by mistake. Refusing every token after a restore would stop all gateways, and so all alerts.

**What is done.** `windsnap fleet` names, for seven days, the farms that had later changes, and says to make the revocations again. Machines keep the revoked certificates that they have heard of, whatever is restored.
