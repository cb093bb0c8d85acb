# reader-away: the time in which no edge reads a turbine is put down to its source

**Found by** the audit, `-seed 9200001 -story crawl -features -events`, once.

**What happens.** Four of five edges had 5% of a core each, and the fifth lost its power. From then on, five records list the switches of one OPC UA turbine as `source_silent`, in the words for a lost connection. Its server sent all that was due.
The values were indeed not known, and no sample or alert was wrong. But the fault was the farm's, and the reason names the source.

**Cause.** Not traced. Probably the fifth edge was the turbine's reader, and no other could take over for some seconds.

**Test.** That run, which depends on timing.
