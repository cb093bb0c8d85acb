# strain-6: When a quorum returns after a minute, faults that were already announced are raised and paged again

**Found by** an independent test of the engine under load.

- **Steps:** `quorums_return_pages_faults_again.py`. Two of four edges are dead for 70 s. Meanwhile 20 turbines get a lasting fault, and each is announced. No sample is late or missing.
- **Expected:** 20 alerts. **Got:** 26, in two snapshots, and the receiver was told of all 26 as raised. The extra ones are dated 30 s before the return, and are withdrawn within a second. Two storms of 6,030 gave 3,417 such alerts.
- **Repeated:** 6 of 6, with 12 to 40 turbines. It did not show in one run with three of five edges frozen. **Control** (40 s): 0 extra, 3 of 3.
- **Cause:** `newTask` (edge/flow/task.go) starts 30 s ago if its waiver is over a minute old, and leaves the rest to a review. It takes its episodes from the ledger, which has not yet adopted the notices. So it raises the fault at its first sample, and commits that before the review ends. journal/bugs/return-1.md has a like symptom, for one edge that was cut off.
- **Smallest fix:** `strain-6-skipped.patch` has an alert at the front's very start wait for that review. **After:** no extra alert, 4 of 4.
- **Elsewhere:** a blackout of over a minute, if gateways kept a fault's start.

**Open.** No fix is in force.
