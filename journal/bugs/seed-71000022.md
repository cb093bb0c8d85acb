# seed-71000022: starved edges send a window's end again after its acknowledgement

**Found by** playing the recorded answers' seeds in three orders: order 1, at df93b757.

**How it shows.** All edges are starved, and one is paused. The lead changes three times in 7 s, and the deputy sends windows' ends eight times. One second of three groups crosses again, 0.16 s after its acknowledgement. No record is the worse for it.

Seed 63000126 once sent 12 s of a switch again, 28 s after the acknowledgement, on code that was never committed. It passed in 15 orders of 5daa9c1a.

**Open.** Neither was traced. The first looks like [seed-74000408](seed-74000408.md). Its expected failure no longer shows at 2540bbbd, where the order is another.

In the release's sweep, seed 208572 also sent one second again, 0.1 s after its acknowledgement. It was not traced.
