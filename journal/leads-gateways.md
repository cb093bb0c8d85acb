# Leads about field gateways and tries

| Lead | Outcome |
|---|---|
| `MayHaveHeard` may end a true silence | It did, in a test of the stage: see [away-silence](bugs/away-silence.md) |
| After a failover, `without` names minutes that the farm has | Not run again. A task hands on its old holes as one span for each group, as [promises.md](../docs/promises.md) says. That names too much, and never too little |
| A ten-minute sensor with jitter begins a `for` on trends again | It did: see [slow-hold](bugs/slow-hold.md) |
| A try on verdicts can't tell for a feeder's alert | It couldn't: see [feeder-try](bugs/feeder-try.md) |
