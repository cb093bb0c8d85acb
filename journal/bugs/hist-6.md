# hist-6: an import that makes a gateway slower than 0.5 Hz blinds its switches

**Found by** an independent check of clients' records against the promises.

**It showed** when a catalogue's 1 Hz was put right to 0.4 Hz. The gateway's door was then unknown, a gated alert was missed, and `silent` rang.

**Cause.** A `Follow` notice says that a value holds only while its gateway's periodic samples come. After the import those are too slow to count as signs of life, and nothing ends the notice.

**Fix.** The edge that hears such a gateway logs an `Unfollow` notice (`ingest/field/follow.go`), which carries keep too. It goes by the kinds that this gateway has sent, and by the former catalogues.
The notice ends only the `Follow` notices from before the import, so a gateway that sends a fast sensor in other messages, or to another edge, is still followed.

I first meant the source stage to log it at the import. But that can't tell which kinds a gateway sends, so a dead gateway's values would have come back as good.

**At a new edge,** which has never heard the gateway's periodic samples, the value stayed unknown. That edge now takes it to have sent any kind that an import has made too slow, or taken out.
If that is wrong, the next fast sample follows it again. If its samples had stopped before the import, the value is [unsure](../unsure-values.md).

**Not taken.** Counting slow samples as signs of life, in place of `Unfollow`. A gateway may be left with no periodic samples at all.

**Tests.** `TestAValueHoldsAtANewEdgeOnceAnImportHasTakenOutThePeriodicSensors` and `follow_test.go` in `internal/edge/ingest/field`, and the properties of `internal/edge/series` now draw such notices. The script that found it passes.
