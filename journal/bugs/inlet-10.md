# inlet-10: A will with a time rings at its connection's start

**Found by** an independent test of the gateways.

- **Steps:** the will is `{"offline":1, "time":...}`, made like the gateway's other messages. The gateway dies 15 s after connecting. `will_with_a_time.py`.
- **Expected:** an active alert, dated at the death.
- **Got:** an alert dated 15 s before, and cleared already. The value is unknown from the death on.
- **Repeats:** 2 of 2.
- **Cause:** `Sender.EndWithWill` in internal/edge/ingest/field/will.go sets only the time for samples that have none.

**Open.** Mended on branch w-values, which missed the deadline.
