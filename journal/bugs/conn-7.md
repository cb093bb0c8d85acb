# conn-7: a birth that a woken edge reads late makes a connected node unknown for good

**Found by** an independent test of the clients and connectors.

**How it showed.** A node sent a birth to a frozen edge, and moved to another. When the edge woke, the node's values became unknown, and a gated rule missed its alert.

**Cause.** The old birth was dated at its reading, so the end of its connection seemed to be about the newest birth.

**Fix.** A birth that is read just after a stall is dated by its own timestamp, within the stall. Its values are doubted from the connection's last message until the next birth.

**Tests.** `TestABirthThatIsReadOnWakingEndsNoLaterOne`.
