# Losing headquarters' site

## The problem

A restore worked only on the old machines, from a folder that somebody had filled by hand. It also dropped what the farms still had.
Three new stories showed that: every alert that had ended and been saved after the backup vanished, the same after a disk image, and a record that a late change had revised stayed *complete* without it.

## Finding what is lost

| Option | Outcome |
|---|---|
| The farm sends all since the backup's time | On paper. An alert's time says nothing of when it was saved or revised, and a disk image has no time |
| HQ lists what it has since the farm's oldest alert | On paper. One alert that stays active makes that years of rows |
| Compare a digest on every connection | On paper. It reads 20,000 rows a farm, just when a crowd returns |
| **The farm lists what it remembers, 500 at a time, once for each restore** | Chosen. A hello names the last saved record, which costs one read and shows a disk image |

HQ answers each page with the lost ids, and the farm commits those to its ledger. From then on they are ordinary unsent alerts with open cuts, so no failure of either end loses the work, and the farm stops showing them as saved.
The cuts are of a new edition, which compares digests. Asking only for what HQ lacks would have kept the stale pieces of the third story.
With a backup at 30 s and a restore at 100 s added to each, 24 new seeds passed every check.

## The bucket

| Option, on paper | Outcome |
|---|---|
| Back up to a folder, and mirror it | Needs a second 5 TB disk at HQ, and sends the whole index each hour |
| Name packs by number and size | A disk image fills the same places with other pieces |
| Name parts by a digest of their bytes | Reads 5 TB each hour |
| **Name a pack by what the index says is in it, and cut the index at keys that a hash picks** | Chosen. One pass over the index, and no state besides the bucket's list. In the test, one more piece costs at most four parts |

A new site needs the authority's key, or every edge would have to join again. So the key is in the backup, and the backup is encrypted: one file is all that has to survive.
The bucket's keys are in a file on each machine, and never in the archive, so no export, API or folder backup can have them.

## The standby address

Listing it in `hq` would have worked, but hellos take turns at one a second, so dead addresses would slow every return from an outage, and spares would dial them for ever. It gets one try in 5 s, and only while nothing answers.
Two live sites would each acknowledge half of a farm's work. `init --from` revokes the old machines, which settles that for each farm as it arrives.

## Not done

Parts in the bucket are not scrubbed. A restore reads every pack before HQ starts, so at 5 TB the farms' logs will have dropped some of what the backup lacks: starting on the index alone would mend that.
