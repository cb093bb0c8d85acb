# lever-4: after a new ledger or a disk image, a snapshot by hand was complete without late changes

**Found by** an independent test of the operator's tools. A switch's buffered changes came for a time that HQ already had.

**Causes.** The ledger had forgotten that HQ had that time. Its editions are its indexes, which had gone back, so HQ would have ignored the new piece. And after an image the farm had only a gap to send, which takes nothing back.

**Fix.** A snapshot by hand from before then is compared with the logs. On the link, editions count on from that time (`state.Era`). A `copies_lost` gap takes back what was restated after a change that has arrived since the loss.

**Cost.** As for any snapshot that a farm has forgotten, late changes alone don't revise the alert's own record. It becomes partial if only part of its time is then saved again.

**Tests.** `TestASnapshotByHandHasALateChangeFromBeforeItsFarmWentBack` in the simulation.
