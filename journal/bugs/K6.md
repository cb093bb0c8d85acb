# K6: alerts that had not reached HQ are lost when a farm's ledger is begun again

**Found by** the authors, in writing the runbook.

**Cause.** The ledger is on a majority of the farm's disks, and these steps are for when a majority is gone.

**Why no full fix is possible.** An alert is committed, and its samples are acknowledged, once two of three edges have them. If those two disks are lost before the link has carried it, nothing that is left knows of it. Waiting for all three would stop alerting whenever one is down, and waiting for HQ whenever the link is.

**What is kept.** Alerts that the last edge showed without a quorum go to HQ by its messenger, and into the new ledger ([ops-6](ops-6.md)). Records list what the remaining logs lack as `copies_lost`.

**Left.** The survivor's own copy of the ledger may have unsent alerts, and step 2 deletes it. Its messenger sends those too, so the runbook says to bring the link back first. Founding the new ledger from that copy was not tried: it may be behind, and would then give out again ids that HQ has.

**State.** Open, with no fix possible.

**Test.** `known/cases/k6_alert_lost_with_two_disks.py`, an expected failure. In its control the remaining edge has the alert, and the runbook's steps keep it.
