# wallclock-2: an edge's clock is set back, and its gateways' alerts are withdrawn

**Found by** an independent check of clients' records.

**How it showed.** One edge of three had its clock set back an hour, for 8 s. Confirmed alerts of its field gateways were withdrawn, and acknowledged samples left their records. A step of 4 s gave right clocks a lasting offset.

**Cause.** An edge allows for its own slow clock, by its peers' last statuses. Those were from before the step, so for a moment it logged samples as coming an hour before their time. That proved their source fast, and all its earlier samples were moved.

**Fix.** Peers' clocks are held against the monotonic one, so a step shows in the first write after it.

**What is left.** A farm of one or two edges has nothing to outvote a wrong clock.

**Test.** `TestAnEdgeIsBehindFromTheMomentThatItsClockIsSetBack`. It needs the new way to set a mesh's clock, so only the finder's story was seen to fail without the fix. That passes on real processes, with an hour and with 4 s.
