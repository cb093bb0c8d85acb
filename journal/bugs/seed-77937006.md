# seed-77937006: a batch gateway spoke for a field gateway's switch, after that had got a new id

**Found by** a sweep of the simulation.

**It showed** as a switch that was `source_silent` from an import on, though its gateway on line protocol kept running. In a smaller story, a rule that it gated missed its alert.
The switch lay in one of a batch gateway's components, as every sensor does if that names none. An import gave it a new id, and the batch gateway then dialled again.

**Cause.** A batch says that its source has no other samples of its kinds. The farm notes which kinds field gateways send, so that no batch says that of them. The note had only the old id, since a steady switch is not sent again for an import.

**Fix.** A kind counts as a field gateway's if its forerunner does, until a batch has a sample of it (`ingest/strays.go`). Each welcome works that out, only for noted kinds that the turbine has lost.

**Not chosen.** To move the note to the new id at the import. A recall of earlier batches still needs the old one.

**Test.** `TestABatchGatewayDoesNotSpeakForAFieldSwitchUnderItsNewID` had no alert without it. The seed is in `once_failed.txt`.
