# last-1: an MQTT goodbye makes a doubted value good again

**Found by** an independent check of clients' records, after the fix of [again-11](again-11.md).

**It showed** as false alerts from a switch that an import had left out and put back, once its client disconnected properly.

**Cause.** That fix freed a value from its edge with an `Affirm`, which also ends every doubt before it.

**Fix.** That notice now only frees the value.

**Test.** `TestAGoodbyeEndsNoDoubt`.
