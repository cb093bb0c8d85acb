# peers-11: A controller whose clock is unset misses faults

**Found by** an independent test of the product against other makers' programs.

- **What happens.** Dated in 2012, faults of 2, 5 and 20 s raise no alert. One of 100 s did. `fleet` names no problem, and `fleet sensors` says "0 of 3 sensors have a problem". A snapshot is complete, with 1 value of over 100, marked `unverified`.
- **Cause.** `edge/ingest/opcua/subscription.go`: `add` has the server's clock five times a second, as PublishTime, and takes no offset from it.
- **Right.** Correct the clock by that, or name it as the connection's trouble.

**Open.** No fix is in force.
