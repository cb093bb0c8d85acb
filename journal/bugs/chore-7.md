# chore-7: After a restore, an edge that was replaced since the backup shows as revoked, and can be replaced with no check

**Found by** an independent test of the operator's tools.

- **Steps:** Back up. Replace edge1. Restore. Stop edge1 and edge2, with whole disks. Replace each, with no `--lose-data`.
- **Expected:** Both are refused.
- **Got:** edge2 is refused, and edge1 is replaced. While edge1 worked, `certificates list` had it as `revoked`. The script shows the skipped guard, and not a lost sample.
- **Cause:** The register gets the farm's revocation of the old holder, but not the new holder. `mayReplaceEdge` (internal/hq/replace.go) passes any revoked one.

**Fix.** `State.Regain` takes the later holders of a farm's certificates from that farm. It takes no new host name on a farm's word, since `certificates browser` vouches for those.

**Test.** `TestAnEdgeThatWasReplacedSinceTheBackupIsStillGuarded` in `internal/hq`.
