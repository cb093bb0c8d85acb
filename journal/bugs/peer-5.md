# peer-5: one mail that is slow or refused holds up all later ones for a day

**Found by** an independent test of the clients and connectors.

**It showed** with a server that took 11 s over a text, as for a virus scan. It got the first alert's mail five times in 90 s, and never the second's. A server that refused one text with 554 never got a later one either.

**Cause.** The whole exchange had 10 s. And a message stayed at the head of its queue until it was accepted, whatever the reason.

**Fix.** Once the text has gone, the server has the 10 minutes that RFC 5321 asks for. A message that is refused for what it says is set aside, in the archive, and tried on its own for its day. HTTP receivers had the same fault, so 400, 413 and 422 count too. A later message that lists one of its alerts goes aside behind it, so each alert's events keep their order.

**Not taken.** Dropping a mail at a 5xx, as a relay would. Some servers say that to every text while an account is set up wrongly, and all those alerts would be lost. Ten minutes for every step: a server that hangs over one recipient would then hold up those who wait for a free connection.

**Cost.** A server that hangs after the text holds that recipient's mail for 10 minutes. Once 64 messages are aside, the next one holds up the queue as before.

**Tests.** `TestAServersVerdictOnATextIsAwaitedAndUnderstood` in `internal/hq/hook`, and `TestARefusedMessageHoldsUpOnlyItsOwnAlerts` in `internal/hq`.
