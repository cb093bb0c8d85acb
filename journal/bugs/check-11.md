# check-11: after a stall, a will lost to its own connection's untimed value

**Found by** an independent test of this release's fixes.

**It showed** with gateways that publish a bare 1 each second, and have a will of 0. Their edge stood still, they died, and all read as online for good. The fix of [change-8](change-8.md) caused it.

**Cause.** The will was dated at the stall's start, and an untimed value that was read on waking got a later time. A will was moved only behind changes that came with times.

**Fix.** It follows untimed ones too. So if such a value waited at a frozen edge, the will again outranks what the gateway sent elsewhere during the stall, until it next reports. It is [unsure](../unsure-values.md) if that connection has a will too.

**Tests.** `TestAWillBehindAnUntimedValueIsUnsureBesideALaterConnection` and `TestAWillFollowsAnUntimedChangeThatIsReadOnWaking`, in `internal/edge/ingest/mqtt`.
