# seed-71310051: a farm that listened says that it has not judged silences

**Found by** a sweep of the simulation. The check was wrong.

**How it showed.** For 7 s one of three edges was frozen, and a second had a full disk. The third heard the gateways, and then lost its disk. A blackout followed. The coverage had those 7 s as `unjudged`.

**Two worlds.** The ledger stood still, and no diary of that time was left. So the farm's disks are as if the blackout had begun 7 s sooner, and `unjudged` is true in both.

**Fix.** `halfAway` also counts a time in which half of the edges could not write, and none has kept a diary. Such a span still excuses no missed alert.

**Test.** The seed, and `TestChecksBoundDeclaredSpans` for the bounds.
