# import-without: an alert says that it was judged without samples that the farm has

**Open. Found by** seed 77000182, which fails with "promise 8, without".

A line gateway's samples from 23 to 27 s are held up by an edge that is cut off. An alert at 37 s is judged without them. At 43 s an import splits their row, which gives them a new id.
The alert is confirmed at 89 s and still names that hole, though the farm has the samples by the end. The alert itself is right.

**Cause.** Not traced. The guess is that the task that raised it has ended, and its heir doesn't take back a hole under the old id. It is not known whether 0.5.0 has it.
