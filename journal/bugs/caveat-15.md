# caveat-15: A restore takes a running rule from the farm

**Found by** an independent test of the manual's stated limits.

Its critical alert is missed. `fleet` says that changes were lost, but the rule's text is then in neither HQ's list nor the farm's. Holds and reviews were not tried. See `Losses` (internal/hq/restore/losses.go).

**Open.** No fix is in force.
