# Accounts after a restore

A token that was revoked after a backup worked again after the restore, at headquarters (HQ) and then at every farm. Only the manual warned of it. The restored archive is the same whether or not anything was revoked, so HQ alone can't know.

| Option, on paper | Outcome |
|---|---|
| List the revived accounts | The token works until somebody reads that |
| Delete every account | A restore cuts off each gateway that uses a token, so the farms go blind |
| Send farms no configuration until an admin confirms | Safe, but every restore then stops changes of rules, and revocations too. It is kept only for a farm on 0.3.0 that had later changes |
| Take the first farm's later list | A farm could make itself an admin at HQ. And its link may have failed before the revocation that another farm knows |
| **Mark them unconfirmed, and let farms only take away** | Chosen |

HQ refuses an unconfirmed account, and farms accept it. Before a farm with a later list gets a configuration, HQ removes each unconfirmed account that the list lacks, or has with another secret. So no farm revives what it knew to have ended, and its gateways go on.
Only an admin confirms the rest.

The first design overlooked two things. The set-up token's hash is a file beside the archive, so losing its revocation revived it, and it is also the admin's way in. Revoking it now deletes the file. And join codes came back with their uses, so a restore ends them all.

It also let farms confirm, once all had been compared and one had a later list than the backup. But a later list need not be the last. An independent test made one change, stopped the farm, and then revoked a token, removed a person, changed a password and demoted an admin. After the restore all were admins again. Confirming only if that farm was connected until the old HQ ended would need the time of that end, which no backup has. So that was deleted, and every restore costs one command.

## Disk images

An image looks like a restart, so only a farm can show that changes were lost.

| Option, on paper | Outcome |
|---|---|
| Doubt the accounts as soon as a farm is ahead | Any one edge could lock everybody out of HQ, and delete every account with an empty list |
| Sign each list with the machine's certificate | Certificates expire and are revoked, and each list would carry one over the link |
| Compare the times of the two last changes | An edit between the image's start and the farm's return hides the loss |
| **Seal each change's time with a key in the archive, and keep a row for it** | Chosen |

A true seal with no row proves a lost change. HQ acts only on one that is later than its last doubt, so a second farm with the same list locks nobody out again.

## What farms give back

A farm that could only take away cut off its own gateways, and HQ's own settings went back unseen. A farm's word now counts for what opens only that farm ([chore-1](bugs/chore-1.md), [chore-7](bugs/chore-7.md)).
Anything wider comes back only as HQ had sealed it ([chore-4](bugs/chore-4.md), [caveat-15](bugs/caveat-15.md)).
