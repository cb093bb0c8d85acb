# trace-1: a Modbus switch keeps a wrong value if only the standby sees a pulse

**Found by** an independent check of the record of clients' requests.

**It showed** when one answer to the writer took 0.4 s during a pulse of 0.5 s. A shut door raised a confirmed alert, and complete records had it open.

**Cause.** The standby wrote the pulse's start, which lay in a time that the writer had missed. It let go of the end, which lay in a time that the writer had kept.

**Fix.** An edge that writes a change while it is not the writer owes that sensor's next one too. If its connection ends first, its status says so, and the writer compares its values with the farm's.
Having the writer compare after every such change was the first plan. It would date the pulse's end late, and cost a busy farm a takeover for each message.

**Test.** `TestAPulseThatOnlyTheStandbySawIsKeptWithItsEnd` and `TestAPulseEndsThoughTheStandbyThatSawItLosesTheTurbine` in `edge/ingest/direct`.
