# When is a value at its limit?

A float32 0.95 is 0.949999988, so it was `below 0.95`. So was its rolling mean, and 64.4 less 62.4 was `above 2` even in float64.
Stored records must still recompute to the same bits, and a 0.3.0 farm must be able to work with a newer HQ.

| Option | Why not |
|---|---|
| Read each float32 as its shortest decimal | Work for every sample, and it changes the bits of every output |
| Round each difference to its inputs' digits | Changes outputs, so every seal from a farm that is not yet upgraded would differ at HQ |
| A fixed share of the limit | 50.01 less 50.00 in float32 is out by 1.7e-4 of 0.01. A share that covers that also takes 2.0003 for 2 |
| A share of the catalogue's range | Many sensors have none, and a counter's is huge |
| Carry an error bound through every step | Doubles the work of every window |

These were weighed on paper. What is built works out the size of the numbers behind a value from the steps' present inputs, and only when the value is within a thousandth of a limit.
It keeps no state, so it gives the same answer whenever a task started. A split rule whose leading steps subtract sends the sizes beside its outputs.

Gates and counts decide outputs, so their allowance is in the plan: old plans recompute as before. A gate's limit is simply moved, which a 0.3.0 farm runs rightly too.
A count of an earlier step's outputs needs a flag, which such a farm drops. Until its upgrade, a member that is within rounding of that limit can make its seal differ.

A step's output doesn't say whether its samples had 32 bits or 64, so all are taken to have 32. Two bounds keep that from hiding a fault in a large float64:
numbers from a million up are exact, and the allowance is at most a thousandth of the limit. Without the second, a stalled counter at 999,999 would never be `change below 0.1`.
