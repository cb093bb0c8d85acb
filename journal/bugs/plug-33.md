# plug-33: a change that was parked holds for no time once aliases are declared fixed

**Found by** an independent test of the clients and connectors. It had been read in the code before, as fixed-switch.

**How it showed.** A door opened while its data waited for a birth. After `--aliases fixed` it was read, and was unknown from then on, so `on for 10s` was missed.

**Cause.** Parked data with no birth after it always ended in a doubt.

**Fix.** There is none if the numbers lead on, with no gap, to the messages that the edge is being given (`leadsOn` in `mqtt/settle.go`). Other edges leave such data to that one while it hears the node.
A later gap or end now doubts all of the last birth's switches, and not only those that the connection has brought.

**Test.** The stories of `TestASwitchIsKnownWithNoBirthIfTheNumbersGoOn` that declare late failed before.
