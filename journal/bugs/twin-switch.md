# twin-switch: behind two bridges, a Sparkplug switch is unknown though no message is lost

**Found by** the audit, `-seed 9100045 -story most -twins`. Four edges were dead for 12 s, and both bridges then sent all that they had kept. The brake pump stayed unknown for 9.6 s, so a rule with `only while` missed an overheat in that time.
Most other runs with twins and a failed or crawling edge had such a span, of 0.1 to 4 s, which left records partial for good.

**Causes.**

1. Readers took the two connections for one after the other. The end of the later birth's put the switches in doubt, and the end of the earlier's was ignored, even if it was the last one left.
2. A bridge whose numbers went on after a move ([cable-7](cable-7.md)) voided the doubts about the later birth, whoever's that was.
3. If the edge that read a moved bridge's parked data saw a break in it, that counted as a lost change, though the other bridge was whole. Only the audit showed this, once the first two were mended.
4. A move that began with a resend was followed only if that had MQTT's flag, which a clean session's lacks.

**Fix.** [Births and doubts name their leg](../twins.md#sparkplug-switches). Each leg is followed as a lone bridge is, and a switch is known while either stands. A resend is also known by its timestamp and hash.

**Test.** `TestASwitchIsKnownWhileOneOfTwoBridgesLasts`, which also reads each story from a carry at every step.
With `-twins -load 20` and no allowance at all, the audit's seed 9100045 (`most`) now misses no alert, and has one span of 2.1 s, as three edges are cut off. Seed 9100047 (`two`) has none. That is one run of each.

**Left as it was.** A gap in `seq` on an open connection counts for both legs, since the other may be behind, and end before it has come that far.
A leg that is behind counts as standing until its connection was last heard, as a lone bridge does.

## A move that begins with a birth

**Cause.** Only data before a birth was held against the last connection's numbers.

**Fix.** A birth whose number and hash that connection had logged voids the doubts about its first copy (`resentFrom` in `mqtt/moved.go`). That costs one more look in the logs for each node and connection.

**Tests.** `TestASwitchIsKnownThroughAMoveThatBeginsWithAResentBirth`, which was the expected failure, and `TestASwitchIsKnownThroughAMoveThatResendsItsDevicesBirth`.

**Left.** A new birth begins the numbers again, so nothing shows what was lost just before it. That is [cable-7](cable-7.md)'s limit, and lasts until the times of the birth's values.
The audit allows a span only where both bridges had lost their connections, and counts an episode whose gate it hides as `doubted_gates`.
