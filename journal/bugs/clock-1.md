# clock-1: in the Go client, a 20 ms correction and one old value shift a turbine by an hour

**Found by** an independent test of the clients and connectors.

**How it showed.** The clock was set back 20 ms, and a change dated an hour ago was added. Every later batch was refused as from the future.

**Cause.** Any late sample within 5 s of a step back was put down to that step, and the offset grew by its whole age.

**Fix.** A step explains only samples that are late by its measured size and a second more. The same bound holds for those that are added between the step and the next flush.

**Tests.** `TestAStepOfTheClockExplainsNoOlderSample`, in `client`.
