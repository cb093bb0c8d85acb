# Duties: 5,000 rules and the ledger

**Problem.** Adding the 5,000 rules of `rules` took 167 s, and the edges then spent 27% of their time on the ledger, waivers and routing.

**A wrong guess** was that the two had one cause. With no farm at all, `BenchmarkAdding5000Rules` took 101 s. For each rule, headquarters folded every name twice (39 s), and added up every rule's load twice (37 s).
Names are now ruled out where they first differ, and the sums are kept while rules are only added: 15 to 26 s, on a busy host. Each edit still copies the list of rules.
In the scenario itself, on a host at load 50 to 90, the rules were not all in force after 60 s, when the run was stopped. That is not diagnosed.

**At the farm,** tasks are summed up by lane, once for each change of the rules. Placement, routing and pins walk those few hundred duties.
`BenchmarkManyRules` has 50,000 tasks. These are single runs on a shared host, in milliseconds:

| | Before | After |
|---|--:|--:|
| Pins, every 2 s | 47 | 0.8 |
| An edge restarts | 24 | 5 |
| A new routing | 34 | 22, while it still filled a map of all tasks, which has since gone |
| An edit of one rule | 60 | **94** |

An edit costs more, since it lists the duties afresh. A first version also looked up every task, and took 110. The whole configuration is still one entry of 1.4 MB.

Storing waivers by lane was passed over. An edge's tasks already share one, and only exceptions are listed. Their cost was a Go map that had once held every task, and took as long to walk when empty. It is now made anew as it shrinks.

**That was wrong for a farm that lags,** where every task is an exception: see [evaluator](evaluator.md).

**Adding, diagnosed.** The benchmark's backend is in memory, and hid two costs of the real one. Each rule had headquarters decode every farm's coverage, to learn the size of its edges, and parse the reference catalogue, to compare a version number (42% of what was left).
Without those, the scenario's rules took 79 s in place of 167, both on a host at load 60 to 140. A rule then takes 12 ms at first and 17 at the end, though headquarters works for only a part of that.
It is two commits in series, the change and its audit entry, and each waits for a sync and for several goroutines.
