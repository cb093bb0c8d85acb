# hist-2: on a fast clock, a change that is overtaken by the next is dated after it

**Found by** an independent check of clients' records. A shut door read open for good, in a confirmed alert with a complete record.

**Cause.** The first fix of [check-14](check-14.md) ended an offset for any timely change that was dated before the sensor's last one.

**Fix.** That rule is gone. A change that still loses its offset, as at an edge that has none of its gateway's periodic samples, gets it back if those are still fast within the next 35 s (`series/delayed.go`).

**Since then** it goes by the periodic samples that span its stamp ([dating](../dating.md)). With none, it is [clock-2](clock-2.md)'s two worlds.

**Test.** `TestAChangeThatIsOvertakenOnAFastClockKeepsItsPlace`.
