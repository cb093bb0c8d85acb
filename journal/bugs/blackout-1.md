# blackout-1: 191 acknowledged samples seemed lost in a blackout

**Found by** a starved run of `windsnap bench blackout --small`, whose folder was not kept. One record lacked a batch gateway's last 5 s before the cut, of which the checker took the first 66 ms for acknowledged.

**Cause.** The checker's. It credited a turbine's first gateway with the least of its gateways' figures. Once that gateway had been answered after its reboot, the least was another's, from before.
So it shows only if the batch gateway is furthest behind at the cut, and is answered first after it.

**Shown** on real processes, with throwaway generators that held one turbine's gateways back in that way: by 7.1, 4.2 and 3.0 s. Both checkers judged that one run.
The old one gave the same two violations, of the same rule and stream, with 2,290 samples. Today's gave none, and the record had all that the gateway had been acknowledged.
The first run's own figures are gone, so this shows that the cause gives that report, and no more. An unchanged run on one core lost nothing.

**Fix.** Each gateway goes by its own figure.

**Test.** `TestAGatewayIsNotCreditedWithAnothersAcknowledgement`.
