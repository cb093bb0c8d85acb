# K59: on an edge that is alone, a gateway that waits for its answer gets no alerts

**Found by** power cuts on separate machines, where such alerts took a median of 30 s.

**State.** Open, and no fix is possible. The gateway sends no more until it is answered, so the farm never has the sample. To say that its message is taken would break promise 10, since there is one disk.
A refusal makes it send the same message again, or drop it. The edge's health names those turbines.

**Test.** `TestKnownAGatewayThatWaitsGetsAlertsFromALoneEdge`, an expected failure.
