# ops-3: an early disk image made the first machine found a second HQ or farm

**Found by** a later test of the operator's tools.

**It showed** with an image from before the others joined, and `archive` or `ledger` deleted, as the manual advised. The empty HQ took a farm's alert, and the lone edge raised false silences.

**Cause.** The first machine's settings list only itself, and it noted its group only once that had grown.

**Fix.** It notes its group from the start, and with that note it only ever joins. An image from before its first start has no note. So a group of one also stops when a working group calls it as a member. A lone machine whose data is gone for good must now be told to begin again.

**Not taken.** Waiting a moment for callers before founding. After a power cut the others may start minutes later.

**Test.** `TestAMachineThatHasHadAGroupFoundsNoOther` in `internal/cli/install`, and `TestAMemberThatHasFoundedASecondGroupStops` in `internal/net/ledger`.
