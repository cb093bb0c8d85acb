# starved-not-dated: a dying gateway's last seconds were `not_dated` on starved edges

**Found by** seed 91000186 at 7bf61145, in order 0.

**How it showed.** Edges were starved for a minute, and a Sparkplug gateway with a right clock died meanwhile. First records gave its last 6.6 s the reason `not_dated`, though no stamps of it had gone back.

**Cause.** Not traced. It looks like [seed-63000001](seed-63000001.md), in which a starved edge reads a message late.

**Open.** The next commit only rewrote a search for births without a map, which changes the order of goroutines. The seed passes there in nine orders, so **the fault is hidden, and not mended.** No order is known to show it on that code, so it has no expected failure.
