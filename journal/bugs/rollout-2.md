# rollout-2: one clash with an edge's own file dropped all of headquarters' settings

An independent test of the operator's tools found it. After `links` was added to the edges' files beside headquarters' `link_mbps`, they closed their MQTT ports.

**Cause.** Any error in laying the farm's settings over the file made the edge go by the file alone, and forget the version.

**Fix.** `Farm.Fit` leaves out only the keys that clash, and the edge lists them among its problems. A version that is not yet proven is still refused whole, since the admin is then told at once.

**Test.** `TestAnEditThatClashesWithOneKeyKeepsTheOthers`, `TestAFileThatClashesLosesOnlyTheKeysThatDo`.

**Cost.** None.
