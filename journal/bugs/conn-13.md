# conn-13: four small writes with one wild time make an edge eat all memory

**Found by** an independent test of the clients and connectors.

**How it showed.** An edge grew by a gigabyte in seconds.

**Cause.** An offset of 20 years came back, as in conn-8. Dating again made an entry that spanned those years, and the check for what is new restated a value for each second of it.

**Fix.** The offset no longer comes back. An entry of changes that spans over 10 minutes counts as new throughout, uncompared.

**Tests.** `TestAWildTimeMovesNoOtherChange` and `TestAnEntryThatSpansYearsIsNotRestatedThroughout`.
