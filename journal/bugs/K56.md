# K56: with no quorum, some alerts and their records wait for it

**Found by** the audit, and shown on real processes by an independent check of clients' records.

**Cause.** A lone edge holds a silence back, since the gateway may be with another. It also acknowledges nothing, so a gateway that waits for its answer sends no more (K59).

**State.** Open, and not tried.

**Test.** `known/cases/k56_k57_k59_no_quorum.py`, an expected failure.
