# wire-17: A farm's receiver is not tried each minute

**Found by** an independent test of the clients and connectors.

- **Steps:** The link is down. The receiver's first answer is 503 with `Retry-After: 3600`. With `mail`, the server's first connection never greets. Any later try would work.
- **Expected:** a second try within a minute. **Got:** none in 85 s. With `mail`, health says nothing.
- **How often:** 2 of 2 for each form.
- **Cause:** `receivers.go: Serve` takes HQ's limits, of an hour's pause and five minutes for a greeting. The manual gives those under Delivery, so the words may be what is wrong.

**Open.** No fix has been tried.
