# field-4: a steady OPC UA value is silent if keep-alives are 5 s apart

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** A quiet node was asked for only after a Publish had been answered, so at the server's pace.

**Fix.** A slow server is also asked to report its clock, and the seconds in which it could not be asked are filled once it has published them. See [steady-values.md](../steady-values.md).

**Tests.** `TestASteadyValueHasItsSamplesWhateverItsServersTimesAndPace` and `TestASteadyValueHasNoSamplesOfWhenItsServerHung`.
