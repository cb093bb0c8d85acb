# bypassed-vouch: a new primary restates an old value, though a change went round it

**Found by** reading [answering-without-a-holder](../answering-without-a-holder.md), and then shown by a test of five source stages. It was not played on real processes.

**It showed** if a primary acknowledged a change without its late standby, and then failed. The standby took over, and could reach none of the quorum's disks that had the change. It gave the old value, with no hole, until those were in reach.

**Cause.** A standby vouches for having had every entry, which lets it read while other edges are away. That was meant to hold since it takes over only with a quorum, and reads their logs. But it vouched whether or not those reads were answered.

**Fix.** The rightful primary vouches only if under a quorum of the edges that were at work at that time have failed to answer (`edge/keep/doubt.go`). An edge that stands in with no quorum vouches as before, since all that it gives is judged again.

**Test.** `TestAStandbyDoesNotVouchForAChangeThatWentRoundIt`.

**Cost.** If the old primary is down, and the others that make a quorum with it are out of reach, reads of the time before its failure say `edges_away`.

**A wrong guess:** that the old value would last. With three edges and with five, it was right again once the holders were in reach.

## A second lead, which is no loss

A primary that loses an offer which the standby has rescued can get the gateway's next message first. The standby's audit lists that entry as a stray, so the span is judged again and its value carried.
`TestAChangeThatWentRoundItsPrimaryIsListedAndFound` passed with no change to the code, though the primary never gets the standby's copy.
For about a second the primary goes by the old value. That needs a connection that breaks and returns before its edge is dropped. Whether an alert can be confirmed in that second was not tried.
