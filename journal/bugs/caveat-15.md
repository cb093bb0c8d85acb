# caveat-15: A restore stops the rules that were added after the backup, and their text is lost

**Found by** an independent test of the manual's stated limits.

Its critical alert is missed. `fleet` says that changes were lost, but the rule's text is then in neither HQ's list nor the farm's. Holds and reviews were not tried. See `Losses` (internal/hq/restore/losses.go).

**Open.** No time. Plan: ask the farm for them in session.compare, and add them under their old ids.
