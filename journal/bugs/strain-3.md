# strain-3: After a dozen edits of its rules, a farm stops alerting, and had not recovered two minutes later

**Found by** an independent test of the engine under load.

- **Steps:** `edited_rules_pile_up.py`. 90 turbines, three edges, 1,740 samples a second, and 220 plain limits that admission accepts. `rules apply` changes their limits twelve times, 9 s apart. Each is accepted.
- **Expected:** 1 s more at most, or a refusal. **Got:** 175 of 263 unrelated alerts late. An edge grew from 220 to 1,908 MiB. In a longer run, 130 s after the last edit, 130 critical alerts had still not shown anywhere. The oldest had waited 176 s, and memory was still rising. Each edge used its two threads, and two cores were idle.
- Eight applies 15 s apart gave only 1.8 s, and 60 MiB more for each.
- **Repeated:** 2 of 2, and once more on busy cores. **Control** (the same text each time): 0 of 262, and 231 MiB.
- **Cause:** each edit ends 19,800 tasks and begins as many. The ended ones stay for 24 hours (`pruneTasks`), and admission doesn't count them. `route.New`, `Runner.Place` and `PinInputs` go through all of them under the ledger's read lock. `channel.remove` is quadratic in a channel's readers. Each new task fetches its own 35 s, unshared. Once an edit comes before the last is absorbed, it feeds itself: one edge had 52,591 goroutines waiting in `Runner.fetch`, and 5,717 for a review's turn. Tasks that lag get waivers of their own, which `applier.waive` then applies.
- **Smallest fix** (not tried): take no new configuration while the last one's tasks are still catching up, so that edits coalesce. Then let `catchUpOnce` share fetches as `reviewFetcher` does, and make an ended task only when late input names it.
- **Elsewhere:** imports begin heirs in the same way.

**Open.** No fix is in force.
