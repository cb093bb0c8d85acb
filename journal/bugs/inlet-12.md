# inlet-12: After Resume, the Go client states an old value as sure

**Found by** an independent test of the gateways.

- **Steps:** a gateway hears nothing from its controller for 15 s, and says so with `Resume`. A door opens in that time. `client_resume_keeps_old_value.py`.
- **Expected:** the value is unsure or unknown, as after a field gateway's pause.
- **Got:** later records are complete with the door shut, and no mark. The manual doesn't say to call `Lose` or to report again.
- **Repeats:** 2 of 2.
- **Cause:** `Publisher.Resume` in client/publish.go leaves `held` as it is, and `restate` goes on with it.

**Open.** Mended on branch w-values, which missed the deadline.
