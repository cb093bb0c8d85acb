# strain-2: a backlog is decoded whole, and an edge takes 6.8 GB

**Found by** an independent test under stress. A gateway uploaded five hours of 2,000 samples a second, with one line missing, and an alert then saved those sensors. With a fast clock and no alert, an edge took 3.4 GB.

**Cause.** A new feed takes all that arrived in the last 30 s, and one unsteady entry had it unpack all of that. A look at dates unpacked 12 minutes of arrivals, for all sensors at once. Both were bounded in time of arrival, and not in bytes.

**Fix.** A new feed keeps only the hearing times of steady entries that lie far behind it. Any feed unpacks 256 kB at a time, and forgets in between. A look unpacks a few sensors at a time, and keeps only their dates (`edge/series/stamped.go`).

**Tests.** `TestAFeedKeepsLittleOfABacklogButHearsAllOfIt` and `TestALookUnpacksALargeBacklogInParts`.

**Cost.** A look decodes a kind once more for each 8 MB of it.

**Left.** Both still hold the backlog as the log has it, and a look its copies too.
