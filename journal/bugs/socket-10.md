# socket-10: mute Modbus registers blind their neighbours for 3 s each

**Found by** an independent test of the connectors.

**How it showed.** With the first 20 of a block's 60 registers mute, the last went unread for 70 s, and missed its alert.

**Cause.** They were asked for singly in order of address, with a wait for each mute one.

**Fix.** Those that are furthest from any mute one come first. So a run costs one or two waits before all sound registers are found.

**Limit.** Mute registers that are scattered still cost a wait each, as the manual says. Asking for several at once would need more connections than small devices have.

**Test.** `TestARunOfMuteRegistersHoldsUpItsNeighboursAsOneDoes`.
