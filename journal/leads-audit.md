# Leads from the audit, and from reading the OPC UA client

| Lead | What came of it |
|---|---|
| `polled-but-lost` | A true loss, and an error of the check: [audit-9308](bugs/audit-9308.md) |
| A `wrong` or `missed` gated alert | [audit-9104](bugs/audit-9104.md) |
| `needless-partial` | [audit-9103](bugs/audit-9103.md) on OPC UA, and [starved-rebirth](bugs/starved-rebirth.md) on Sparkplug |
| One `invented-silence`, by 0.13 s | The check allowed 100 ms where the manual has a sample heard at its own time for 250 ms. It now goes by that rule |
| One `acknowledged-but-lost`, with `false-reason` | Seven later records had the samples. This one's fourth revision was due 60 s after its third, and the audit had ended after 44 s. It now waits out that pause |
| Seven records listed 2 s of a Sparkplug switch as `not_arrived`, in one run of seed 9302 | [audit-9302](bugs/audit-9302.md) |
| A fast OPC UA clock raises a false silence | True of a controller's clock, and mended with [pry-5](bugs/pry-5.md). Servers that were 1.5 s to an hour fast then raised none |
| A first change on a connection may be stale | A sensor was silent after it, which is mended. The rest is under pry-5 |
| An upgrade revises a complete Modbus record | [lever-poll](bugs/lever-poll.md) |
| After `drop-ledger`, a pulse during the stop was once neither kept nor listed | It did not repeat: four runs on real processes each listed the whole stop as a gap. Its cause is not known |
| One `repeated` alert of a switch | The door had opened twice. The check lacked the manual's rule that a wait for clearing runs out between restatements, and now has it |
| One `wrong-silence`, by 0.2 s | On crowded cores, an edge read a gateway's last batch 0.5 s after its sending, as its log showed. A sample arrives when it is read, so the alert was right. The check is unchanged |
| `false-reason` for `farm_down` | On crowded cores, a farm took 3.1 s to start, where the check allows 3. The check is unchanged |

## Twelve audits near release 0.5.0

They ran four at a time on twelve cores, which other tests used too. All had late alerts.

| Seeds | Other findings |
|---|---|
| 9103, 9302, 9308, 9309, 9501, 9502, 9504, 9505, 9506 | None |
| 9503 | `false-reason` for `farm_down`. The reason was true: the farm took 4.7 s to acknowledge anything after a blackout |
| 7010 | OPC UA and Modbus samples were lost as three overloaded edges died: [audit-9308](bugs/audit-9308.md) |
| 9104 | The same in a blackout, with a missed and a misdated alert, the `false-reason` of 9503, and [audit-vanished](bugs/audit-vanished.md) |
