# clock-4: samples dated 1970 are acknowledged and dropped, even with an admin's offset

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway with no battery clock had booted into 1970. An admin set its offset, and nothing was kept.

**Cause.** The year was checked before any offset was applied.

**Fix.** An early time is taken if an admin's offset brings it to between 1990 and an hour from now. With no offset it is still refused, since a time in seconds that is read as milliseconds looks the same. The manual now says so.

**Tests.** `TestAnAdminsOffsetBringsAClockFrom1970`.
