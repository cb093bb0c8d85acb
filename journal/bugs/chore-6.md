# chore-6: A dead edge that was retired and revoked, and then boots, reads the turbines and can send false alerts to the farm's receivers

**Found by** an independent test of the operator's tools.

- **Steps:** edge4 dies. Retire and revoke it. Raise a rule's limit from 50 to 90, and revoke a token. Its power returns. An OPC UA turbine runs at 80.
- **Expected:** It does nothing, as when it is retired and not revoked.
- **Got:** It reads the turbine, and sends a provisional critical alert under the old limit, which the farm doesn't have. The revoked token gets 200 there, in the control too, as office-2 noted.
- **Cause (from its `doctor`, and in part the code):** The others refuse its certificate, so it never hears that it is retired, and acts as a cut-off edge. HQ's registrar does answer "revoked", but `Keeper.ask` (internal/net/enrol/keeper.go) drops that error.
- **Elsewhere:** Probably the old machine after `join --replace`. Not run.

**Open.** No fix has been tried.
