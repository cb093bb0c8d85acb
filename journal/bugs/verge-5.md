# verge-5: a few bytes of a message keep megabytes of an overloaded edge's memory

**Found by** heap profiles of `last-two`, with 90 turbines on too few cores.

**How it showed.** Frames from other edges held 1.8 GB, and grew by about 6 MB a second. The log keeps 0.5 GB.

**Cause.** Handlers kept parts of the frame itself. The busier the edges, the more messages share one: up to 10 MB. Which handler kept them was not traced.

**Fix.** A connection reads into one buffer, and each handler gets a copy of its message. [The figures](../late-readers.md#the-survivors-of-last-two) are of unlike runs.

**Test.** `TestAMessageThatIsKeptStaysAsItCameAndKeepsNoOther`.
