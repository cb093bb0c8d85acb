# plug-3: an import that gives a switch a new id forgets its value

**Found by** an independent test of the clients and connectors.

**How it showed.** `turbine state` moved to another component. Each rule with `only while producing` then raised nothing until the state next changed.

**Cause.** Only samples that arrived around the import were kept under both ids, and a field gateway has no reason to report a steady value again.

**Fix.** Before its first carry, the new id's primary logs the old id's last values again, with their doubts and signs of life (`series/bequest.go`). They are late input, so the second in between is judged again.

**Test.** `TestASteadyValueGoesToItsSensorsNewIDAndBack`.

**Cost.** A few entries for each such sensor. After a change of unit the value stays unknown, since nothing says which unit it was in.

**Not chosen.** Logging them as a carry. That would hide the changes that had come under the new id meanwhile.

**What failed.** Finding the import among the former catalogues. The ledger keeps those only for rules that have run under them.
And the import's own doubt of the old id was at first handed on too, if it had been logged by then.
