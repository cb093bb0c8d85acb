# latch-6, 7 and 9: what the fixes to receivers left, or broke

**Found by** an independent test of those fixes, on real processes.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| latch-6 | An older rule took another's name before that was removed, and got none of its webhooks | Only newer rules could be heirs at a removal | So can one that was changed to that name or text | `TestAWebhookPassesToAnOlderRuleThatHasTakenARemovedOnesName` |
| latch-7, from the fix of [warden-10](warden-10.md) | A webhook that began to page skipped an active alert of which it had never been told | A machine of 0.6.0 drops the time since which it was told, and zero passed for "always" | Zero means "of nothing", so it may be paged twice | `TestAWebhookThatAnEarlierReleaseHasStoredCountsAsToldOfNothing` |
| latch-9, from the fix of [outside-5](outside-5.md) | At a round trip of 600 ms, half of 1,260 states expired at the broker | Renewals went in the list's order, so the first were due again before the last had a turn | The oldest go first | `TestNoStateExpiresAtAFarBroker` |

The last two tests call new functions, so only the finder's stories were seen to fail without those fixes.

**What is left.** A change of policy through a machine of 0.6.0 also drops a mail webhook's demand for a trusted certificate, until its address is next changed.
