# behind-1: When one of a very large farm's three edges dies, the other two can fall ever further behind, and alerts are minutes late

**Found by** an independent test of the engine and its checks.

**It showed** in the scenario `last-two`, which was written for it. With seed 101, 66 turbines and edges of two cores, the gateways were 94 s behind 135 s after the leader's death, and not gaining.

**Cause.** The gate let in one fixed helping for each round trip. Busy edges answer slowly, so that was less than the gateways made: a tenth of it at first.
What it held back came late, and was reviewed again and again. Those reviews, and reads of the log that nothing bounded, kept the edges busy.

**Fix.** The helping follows what the farm works off. Reviews of input that is still coming get a fifth of a processor, reads of the past take turns, and a fetch of whole batches reads none around them.
The same seed then fell 2.9 s behind at worst. [reading-the-past](../reading-the-past.md) has the options, the figures and the wrong guesses.

**Cost.** A live sample can find about 0.2 to 0.4 s of backlog in front of it.

**Tests.** `TestAFarmThatIsSlowToAnswerStillCatchesUp`, `TestReviewsOfInputThatIsStillComingLeaveTheProcessorToIt`, `TestAFetchOfWholeBatchesReadsNoneAroundIt`, and the scenario. That has not been run at full size.
