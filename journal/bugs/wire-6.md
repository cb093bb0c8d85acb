# wire-6: A Go gateway's backlog is acknowledged and dropped after `on change` is edited

**Found by** an independent test of the clients and connectors.

- **Steps:** The gateway's network is down for 20 s. The oil overheats, and 6 s after that an import changes only its `on change`.
- **Expected:** the alert, when the gateway returns.
- **Got:** none. `Close` gives nil and `DroppedBatches` is 0. The client logs one warning. Later faults ring.
- **How often:** 3 of 3.
- **Cause:** `ingest/check.go: check` strips runs whose kind the current catalogue lacks, whatever their time, and the batch is acknowledged. Field protocols have eras for this. It is near caveat-9, but here the samples predate the import, and the advised restart could not save them.

**Open.** No fix is in force.
