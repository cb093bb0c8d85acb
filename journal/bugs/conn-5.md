# conn-5: a woken edge's copy of a resent change reopens a door

**Found by** an independent test of the clients and connectors.

**How it showed.** "Open" went to a frozen edge, and was resent to another, followed by "shut" with the same second. The woken edge's copy came last, and stayed in force.

**Cause.** Changes with one time are ordered by arrival, and the copy arrived on waking.

**Fix.** Changes that are read just after a stall, on a connection from before it, count as having arrived at their own time, within the stall. [check-12](check-12.md) narrowed that.

**Not chosen:** taking such a change for a resend of any earlier one with its time, which would drop a true second pulse.

**Two worlds.** A copy that the network delays to another edge, with no stall, comes last, as a second pulse would. The value is then [unsure](../unsure-values.md).

**Tests.** `TestAChangeThatMayBeAHeldUpCopyLeavesTheValueUnsure` and `TestAChangeThatIsReadOnWakingIsFromBeforeItsResend`.
