# seed-71310081: one error of a clock had two offsets, and their difference was listed as a silence

**Found by** a sweep of the simulation.

**Cause.** The first measurement won only if it also began first. A later one that reached further back kept its own figure, which was half a second off.

**Fix.** It takes the first one's offset.

**Test.** `TestOneErrorKeepsOneOffsetThoughItIsFoundToBeginEarlier`.
