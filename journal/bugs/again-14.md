# again-14: an alert is provisional for a minute, for a jump that is not its own

**Found by** an independent test of the fix of [K11](K11.md).

**It showed** when one gateway reported a door, and another sent its periodic samples every 10 s. The door's alert stayed provisional for 60 s, though it lacked nothing. No alert was missed or late.
The same was seen, with no script, for a slow sensor's first sample and for a gateway that flushes in several messages. Those alerts kept a `without` beside a complete record.

**Cause,** by reading. Every gateway's signs of life go into each report-on-change group, and `Jump.Add` takes a gap in them for a jump of the switch's own clock. A flush's first message also begins the proof of being live again.

**State.** Open, and not tried. The wait stays, since without it confirmed alerts were withdrawn.

**Test.** `known/cases/another_gateways_gap_delays_a_switch.py`, which is expected to fail.
