# wire-13: a new QoS 2 change is taken for a resend of an old one, and lost

**Found by** an independent test of the clients and connectors.

**How it showed.** A client used one packet id again, with the same untimed payload, and only its DUP copy arrived.

**Cause.** The first message's PUBREL had come on a later connection, which didn't know where to log its release.

**Fix.** The ledger notes a client's last 64 such releases. A first copy counts only if it is later than its id's.

**Test.** `TestAnIDThatIsReleasedOnAnotherConnectionNamesANewMessage`.

**Cost.** One entry of the ledger for each such PUBREL.
