# seed-78053001: the check took a new linked snapshot's cut for one that was left open

**Found by** a sweep of new seeds.

**Cause.** The check passes over the linked snapshots that were taken since the audit before, and went by their dates. This one was dated 105.0 s, and committed just after the audit of 105.85 s.

**Fix.** It also passes over one that the farm shows as collecting, while headquarters lists only complete ones. Its cut must still close within a snapshot's deadline.
