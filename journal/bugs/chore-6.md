# chore-6: a dead edge that was retired and revoked sent false alerts when it booted

**Found by** an independent test of the operator's tools.

**How it showed.** It read the turbines, judged them by an old limit, told the farm's receivers, and took a revoked token.

**Cause.** The others refuse its certificate, so it never heard that it was retired. The registrar did answer "revoked", and the keeper dropped that error.

**Fix.** That answer is stored as the machine's own revocation, and an edge that has one acts as a retired one. It asks at its start. A retired edge tells no receiver.

**Test.** `TestAnEdgeThatWasRevokedWhileItWasOffStopsItsWork`.

**That was not all.** With the link down, or no route of its own, it worked on beside edges that knew better. They now finish its handshake, and answer "revoked" in place of their welcome. Their word lasts until its next start and is never saved, so one faulty edge can't end another for good. `TestARevokedMachineIsToldByItsFellows` shows it.

An edge that reaches neither headquarters nor a fellow is cut off like any other, and must go on alerting.
