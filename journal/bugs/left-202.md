# left-202: If HQ is put back from a disk image, and a set of sensors grows before the farm connects, the new sensor gets a lost one's samples

**Found by** an independent test of what earlier fixes had left.

HQ is put back from an image, and a set grows while the link is down. The new tag takes a lost tag's value of 120. It was still so 25 s after the link's return. With the link up, the import is refused.
Cause: `KeepsLostMembers` (internal/hq/restore/kinds.go) runs only at an import, and not when the farm reports later.

**Open.** No time. Plan: note the catalogue that each farm last confirmed, and make a differing tag beyond its count a clash in restore.Mend.
