# pry-look: a Go gateway that looked a sensor up again seemed to restart

**Found by** an independent test of the latest fixes, as a lead.

**How it showed.** Each record across an import that gave its sensor a new id was partial, as `source_restarted`, with no sample missing.

**Cause.** The client numbered each id from zero, in an incarnation of its own.

**Fix.** A sensor's numbers run on from its last id's. A set keeps the incarnation if all its sensors had that one. A set that joins others, or gains a sensor with its new id, still takes a new one: the farm may match a sensor that the client can't, and numbers that began again would pass for resends.

**Test.** `TestASensorThatIsLookedUpAgainKeepsItsNumbers` in `client`.
