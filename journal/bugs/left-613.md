# left-613: refused or hung messages hold up a receiver's others

**Found by** an independent test of what earlier fixes had left.

**How it showed.** Once 64 messages were set aside, the next refused one held up its whole queue. A mail server that hung after a text held that recipient's mail for 10 minutes.

**Cause.** The messages that were set aside were one record, which needs a bound. A recipient's mail went in order, and RFC 5321 gives a server 10 minutes for its verdict.

**Fix.** Each has a record of its own, and is listed under its subjects, so a new message reads none of them. A round of tries ends at 64 refusals, and takes turns with new messages.
An attempt that has no outcome in 15 s goes on in the background (`notify.Courier`), while its message is aside. To give it up and send it again, as is done for a greeting, would repeat every mail at a server that is only slow. A farm's own receivers had the same fault.

**Tests.** `TestManyRefusedMessagesHoldUpNoOther` and `TestAHungMessageHoldsUpOnlyItsOwnAlerts` in `internal/hq`, and `TestAHungMessageHoldsBackNoOtherAndIsSentOnce` in `internal/edge/receivers`.

**Cost.** A hung mail still delays the next by 15 s, and by 15 s more for each that hangs already, which bounds the connections. Release 0.4.0 doesn't read the new records.
