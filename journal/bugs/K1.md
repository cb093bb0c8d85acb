# K1: an alert that only one cut-off edge has shown is lost with that edge's disk

**Found by** the simulation, and shown on real processes by an independent check of clients' records.

**Cause.** A lone edge must alert within a second, and has no second disk to write to first.

**State.** Open. Whether any design can keep both promises has not been shown.

**Test.** `known/cases/k1_lone_alert_lost_with_disk.py`, an expected failure.
