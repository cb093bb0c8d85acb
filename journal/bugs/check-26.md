# check-26: mail to many recipients is late on a server that limits connections

**Found by** an independent test of the fix of [alert-4](alert-4.md), which caused it.

**Cause.** Each recipient's queue dialled at once.

**Fix.** A mail server got one connection at a time, until [check-29](check-29.md).

**Test.** `TestARefusedRecipientDelaysNoOther` counts connections.
