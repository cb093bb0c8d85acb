# caveat-25: A steady OPC UA value of 120 misses `above 95 for 5s`, and raises a false silence

**Found by** an independent test of the manual's stated limits.

Only with a sheet written by hand: `catalog browse` drafts `on change`. The import does not refuse it.

**Open.** No fix is in force.
