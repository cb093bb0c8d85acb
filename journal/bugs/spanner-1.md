# spanner-1: the retired one of two HQ machines accepted revoked tokens

**Found by** an independent test of the operator's tools. Until it was stopped, it showed such a token the accounts, certificates and catalogue.

**Cause.** A lone machine needs no proof that it is current. `HQ.Current` took any roster of one for that, though the one was the other machine.

**Fix.** That one must be the machine itself.

**Test.** `TestNoRouteServesALeaverAtAMachineInTrouble` in the simulation. It tries every route with a revoked, a demoted and a signed-out admin, at machines that are full, hung, cut off and retired.
