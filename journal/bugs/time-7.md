# time-7: a complete record lacked what a reboot had lost, if it set the clock back

**Found by** seed 71000103, once the simulation judged by true times.

**It showed** thus. A field gateway rebooted with its clock 12 s slow. Its later samples were moved to their right times, which left 2.8 s with none. The record was complete.

**Cause.** HQ measured a pause by the source's stamps where those gave less, since a corrected batch clock loses nothing. With no sequence numbers, that proves nothing.

**Fix.** A pause where a field stream's offset grows is listed as `source_restarted`.

**Test.** `TestAPauseAcrossAFieldClocksStepIsListed`.
