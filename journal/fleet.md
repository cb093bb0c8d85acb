# The fleet on separate machines

## The question

On one machine of 32 cores, `fleet` with 14 full farms (commit 42d2542b, seed 40101) saved every sample rightly, but four alerts were late, by up to 11 s, while the load average was over 250.
That run can't say whether the engine or the shared processor made them late. Nor can one machine give an edge its own cores, memory, clock and disk, drop a real file system's unsynced writes, or hold the logs of `fleet-faults` for 14 farms.

So: with 14 farms on edges of 2 cores, wired as `site` is and with a generator process for each turbine, do the one-farm goals hold within 20%, and every promise, through real power losses, partitions and a machine destroyed?
One farm comes first, and the fleet grows only as far as the question needs.
