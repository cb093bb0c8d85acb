# trace-1: A Modbus switch keeps a wrong value for good if only the standby sees a short pulse

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Two edges poll a turbine. A switch changes for 0.5 s. Just then, one answer to the writing edge takes 0.4 s.
- **Expected.** The switch is back at its old value, or unknown.
- **Got.** The farm keeps the pulse's start and never its end. A shut door raises a confirmed critical alert, which stays active. A door that stands open has its alert cleared. Complete records have the wrong value, with no mark. It lasts until the switch next changes, or another edge takes over.
- **Repeats.** 5 of 5. The control passed 3 of 3. The load also met it with no planted delay, 2 s after an edge's restart (seed 27).
- **Cause.** `internal/edge/ingest/direct/reader.go`, `look`, and `write.go`, `fill`. The writer missed a poll of a fast block, so that message's span is not `kept`. The standby fills that span, with its change. Its change back lies in a span that the writer has kept, so `look` lets that go unwritten. The writer saw no change, and compares its values with the farm's only in `takeOver`.
- **Elsewhere.** OPC UA has the same code. Two runs of `trace_switches.py` with pulses did not show it there. This is not `direct-6`, in which the value is unknown.

**Open.** No fix is in force.
