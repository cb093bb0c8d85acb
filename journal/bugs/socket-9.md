# socket-9: a spare tag, or another device's birth, made switches unknown at a bridge's move

**Found by** an independent test of the clients, connectors and pages.

**How it showed.** As [cable-7](cable-7.md) did, if the node sent one tag that the catalogue lacks, or another of its devices was born during the move.

**Cause.** Any refusal, and any message but data, ended the handover of the whole node.

**Fix.** Only a gap in `seq` does. A device drops out by itself, at its own death or birth, or at a metric that may be any of its sensors (`noteBreak` in `mqtt/moved.go`). A known sensor's refused change is logged, and casts its own doubt.

**Test.** `TestOnlyASwitchsOwnBreaksMakeItUnknownThroughABridgesMove`.
