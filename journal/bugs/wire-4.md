# wire-4: a Sparkplug device that is born before an import stays dropped, or feeds another turbine

**Found by** an independent test of the clients and connectors.

**How it showed.** An import added the turbine `Hilltop`. Its samples were still refused, or went to the turbine that its node's name gave.

**Cause.** A device's turbine was chosen once, at its birth.

**Fix.** It is chosen again under each catalogue. The edge asks for a birth if that changes it, or if some of the last was refused.

**Test.** `TestADeviceThatWasBornBeforeAnImportFindsItsTurbine`.

**Cost.** One rebirth for each such node and import.
