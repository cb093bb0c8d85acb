# field-14: a turbine's status is taken for a quality

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** Numbers under a bare `status` were read as OPC's if they could be.

**Fix.** Such a number is refused once it would drop a sample. A note names each column of qualities, and counts what it marked.

**Test.** Four rows of `TestARecordingIsReadRightlyOrRefused`.
