# K6: alerts that had not reached HQ are lost when a farm's ledger is begun again

**Found by** the authors, in writing the runbook.

**Cause.** The ledger is on a majority of the farm's disks, and these steps are for when a majority is gone.

**Why no full fix is possible.** An alert is committed, and its samples are acknowledged, once two of three edges have them. If those two disks are lost before the link has carried it, nothing that is left knows of it. Waiting for all three would stop alerting whenever one is down, and waiting for HQ whenever the link is.

**What is kept.** Alerts that the last edge showed without a quorum go to HQ by its messenger, and into the new ledger ([ops-6](ops-6.md)). Records list what the remaining logs lack as `copies_lost`.

**The survivor's alerts.** The runbook used to delete its copy of the ledger, with any unsent alerts. `windsnap drop-ledger` now makes notices of those first. They reach HQ with their snapshot ids, and HQ hands them to the new ledger.
Founding the new ledger from that copy was not tried: it may be behind, and would then give out again ids that HQ has.

**State.** A stated limit, for alerts of which every copy is gone. Each rule's coverage lists the time since HQ last had all the farm's alerts as `unjudged`, and under `lost_disks`.

**Tests.** `TestDroppingALedgerKeepsItsUnsentAlerts` and `TestALostLedgerIsListedWhetherOrNotItHadAnAlert`, in the simulation.
