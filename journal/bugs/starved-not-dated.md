# starved-not-dated: a dying gateway's last seconds were `not_dated` on starved edges

**Found by** seed 91000186 at 7bf61145, in order 0.

**How it showed.** Edges were starved for a minute, and a Sparkplug gateway with a right clock died meanwhile. First records gave its last 6.6 s the reason `not_dated`, though no stamps of it had gone back.

**Cause.** The check was wrong, by 8 ms. Printing the entries beside the check's spans, on that commit, showed that the stamps had gone back, by 29 s: a backlog followed a birth. The check agreed, but its message says the same for a span that is covered only in part.
It let such samples belong anywhere up to 2 s after their gateway gave up on them, which was at its death, at 58.603 s. The edge had read the last message at 58.601 s, and came to it at 58.611 s, after the ones before. So the record said `not_dated` up to 60.611 s, which is where dating could still have put them.

**Wrong guesses.** That no stamps had gone back, and that a later commit had hidden a fault of the engine. It had only moved the order.

**Fix.** For a message that was never answered, the check goes by when an edge came to it, if the logs have it. That counts for no more than 0.5 s after the network saw it read, so a false arrival earns no more than that.

**Test.** `TestChecksLetADoubtRunToTheArrivalOfWhatADeadGatewaySent`. With that check alone, the seed passes at 7bf61145 in order 0.
