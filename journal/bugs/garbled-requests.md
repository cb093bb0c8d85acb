# garbled-requests: an odd request from another machine stops the one that takes it

**Found by** a new range of seeds, from 95,000,000, which was written to look for the kind of [empty-end](empty-end.md). No real sender is known to make these requests.

**How it showed.** The seeds follow real calls between edges, and the link's messages both ways, with copies that are stale or have one part empty or out of range. 11 of the first 48 ended in a panic, and 2 of 120 after the first five fixes.

| Request | What stopped | Fix |
|---|---|---|
| A standby's end of a window, with an empty span | The recorder joined no shares | It answers nothing |
| A notice with a severity out of range | Counting it, and sending it. A notice is stored, so a restart would have failed too | It has the name "none", and the lowest rank |
| A seal with more parts than its stage has steps | The stage | It is refused |
| A scout's round below zero | Choosing the address | It is unsigned |
| A piece that has no end | Headquarters' check for holes | It looks for no stretch beyond the last |
| A snapshot by hand that asks for nothing | The ledger, and so every edge, at each start | It is passed over. No ledger that opens can have had one |

**Not chosen.** To recover from any panic in a call. Its handler may hold a lock, and the edge would then hang where it now restarts.

**Tests.** `TestGarbledRequestsStopNoMachine`, and for upgrades, which the simulation lacks, `TestGarbledRequestsSpoilNoLaterUpgrade`. That one found no crash. The last sweep had 40 seeds, and none failed.

**Not covered.** Messages between edges that have no reply, of which only the one for parked data is new since 0.5.0; it has two numbers, and checks its length. Headquarters' end of an upgrade. A garbled request is a lie, so the seeds check no answer.
