# clock-9: samples that were moved back to their first times were never judged

**Found by** the simulation, in seed 71000003, as a missed alert and a record that lacked 5 s.

**Cause.** A late entry is compared with those that arrived before it. A copy keeps its arrival, so the void of its first copy was left out, and it passed for a resend.

**Fix.** Voids always count (`news` in `edge/source/late.go`).

**Test.** `TestASampleThatIsMovedBackIsNoResend`.
