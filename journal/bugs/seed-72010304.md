# seed-72010304: a switch was unknown if its gateway resent samples under a new name

**Found by** a sweep of the simulation.

**How it showed.** A gateway got new credentials, and sent its last 5 s again. Its switch was unknown until it was next reported, and records called that a silence. Three seeds in 400 had this.

**Cause.** The new name's first sign of life had to lie within 3 s of the old one's last ([spanner-3](spanner-3.md)). A resend begins earlier. The old name's last run also had to be 3 s long.

**Fix.** A life now knows when the farm first heard it, and carries keep that. A name that appears while another has stopped, and whose signs cover that stop from up to a minute before, succeeds it (`lastvalue/successor.go`).

**Dropped on paper.** The first Follow notice says the same, but a carry keeps only the last, so one of an old pair would soon have looked new.

**Test.** `TestASwitchHoldsThroughANewNameAndAResend`.
