# ops-1: one start with the date ahead locked HQ out

**Found by** a later test of the operator's tools.

**It showed** when a lone HQ ran for 5 s with its clock 45 days ahead. It renewed its own certificate, which then began in 38 days, and no farm connected.

**Cause.** A certificate was renewed only as its end came near.

**Fix.** One that has not begun is renewed too. The registrar already took such a one. A machine looks every second, since its clock may be set at any moment.

**Test.** `TestACertificateThatHasNotBegunIsRenewed`, in `internal/cli/install`.
