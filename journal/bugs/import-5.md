# import-5: another farm's share of a waiting snapshot is dropped for good

**Found by** an independent test of rules and the catalogue, on real processes. A test of several farms found it too.

**Cause.** A relayed cut named turbines and kinds, and each end listed its groups by whichever catalogues it had. After an import headquarters found none left, and deleted the cut unsent.

**Fix.** Headquarters lists the groups once, by the alert's catalogue, and marks the parts as exact. The farm takes the cut once it has that catalogue or a later one. Snapshots by hand, and what is left of any cut, are exact too.
Two like faults were mended with it. A snapshot whose alerts straddle an import was read by the newest catalogue alone, and more of an old snapshot left out sensors that had since gone.

A farm on 0.2.0 went by its own catalogues. Headquarters now asks it for no samples until it is upgraded.

**Tests.** `TestImportWhileAnotherFarmsShareWaits`, `TestARelayedCutWaitsForItsCatalogueAndKeepsItsGroupsUnderALaterOne`, `TestASnapshotAcrossAnImportHasEachAlertsOwnStreams`, `TestMoreOfASnapshotHasTheSensorsOfItsOwnTime`.
