# left-202: A sensor that never sent anything gets a confirmed alert and a complete record

**Found by** an independent test of what earlier fixes had left.

HQ is put back from an image, and a set grows while the link is down. The new tag takes a lost tag's value of 120. It was still so 25 s after the link's return. With the link up, the import is refused.
Cause: `KeepsLostMembers` (internal/hq/restore/kinds.go) runs only at an import, and not when the farm reports later.

**Open.** No fix is in force.
