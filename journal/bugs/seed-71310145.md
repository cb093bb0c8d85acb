# seed-71310145: `marker_not_arrived` with no fault

**Found by** a sweep of the simulation. The check was wrong.

**How it showed.** A field clock was a minute slow, so all its samples were late input. A first revision listed a step as `marker_not_arrived`: "Input has come late, and the farm has not yet sealed this step again."

**Cause.** That is true, and is what the manual gives for that reason. The check allowed late input only for a `seal_mismatch`.

**Fix.** It allows those words, for an open gap of a step, if some of the rule's input did come late.

The seed also has an alert that takes 3.1 s, just after a clock's step back. The manual allows that, and the seeds don't: see [clock-11](clock-11.md).
