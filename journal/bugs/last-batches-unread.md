# last-batches-unread: a busy edge drops the last batches of a gateway that has died

**Found by** a reading of the code. Once a batch gateway had hung up, its edge read on for only 10 s. At the gate, that may be seven batches. The rest had reached the farm, and no gateway would send them again.

**Fix.** The edge reads to the stream's end. That is bounded by the socket's buffer.

**Test.** `TestABusyEdgeStillReadsTheLastBatchesOfAGatewayThatHasDied` now keeps the edge busy for 12 s.

**Left.** A backlog from before the connection is still dropped once its gateway has left. It was never acknowledged, and each move would bring another copy.
