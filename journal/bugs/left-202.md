# left-202: If HQ is put back from a disk image, and a set of sensors grows before the farm connects, the new sensor gets a lost one's samples

**Found by** an independent test of what earlier fixes had left.

HQ is put back from an image, and a set grows while the link is down. The new tag takes a lost tag's value of 120. It was still so 25 s after the link's return. With the link up, the import is refused.
Cause: `KeepsLostMembers` (internal/hq/restore/kinds.go) runs only at an import, and not when the farm reports later.

**Fix.** HQ notes the catalogue that each farm last shared with it. If the farm has a lost one, two different tags in a place beyond the shared count are a clash, as two kinds under one id are. The farm keeps its configuration, and `fleet` says how to give the set a new id.
Without the shared count, every change of a tag would have been a clash.

**Test.** `TestAPlaceInASetWithTwoMeaningsReachesNoFarm` in `internal/hq`.

**Limit.** An image that 0.4.0 wrote has no such note, so the version before the farm's stands in. The first fix noted only a catalogue that the farm had confirmed, and the case took its image before that.
