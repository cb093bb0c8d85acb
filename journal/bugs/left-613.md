# left-613: refused or hung messages hold up a receiver's others

**Found by** an independent test of what earlier fixes had left.

**How it shows.** Once 64 messages are set aside, the next refused one holds up its whole queue. A mail server that hangs after a text holds that recipient's mail for 10 minutes.

**Cause.** The messages that are set aside are one record, which needs a bound. A recipient's mail goes in order, and RFC 5321 gives a server 10 minutes for its verdict.

**Open.** No fix has been tried. One record for each message would lift the bound, but a receiver that refuses everything would then get every message again each five minutes.

**Test.** `TestKnownManyRefusedMessagesHoldUpNoOther` is expected to fail. The hung server has no test.
