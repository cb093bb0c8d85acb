# pilot-9: the grid report takes an unbalance for a phase

An independent trial of a pilot site on real processes found it. `grid voltage unbalance` gave a steady turbine 10 dips.

**Cause.** Part of a name was enough.

**Fix.** A phase is analog, has the unit of a voltage or a share of one, and has no word such as unbalance, THD, angle or setpoint in its name.

**Test.** `TestAGridReportReadsEveryPhaseAndNothingElse`.

The unit alone can't tell: voltages come in % too, and a setpoint in V.
