# slow-return: after a short blackout, an alert is raised only when slow disks recover

**Found by** a story that was written for [feed-after-blackout](feed-after-blackout.md), in 2 of 16 runs.

**It shows** thus. A blackout lasts 3 s, and all three disks then take 3 s to sync, for 7 s. A limit is passed 2.5 s after the power's return. One or two turbines' alerts are raised 4.6 to 5.1 s late, as the disks recover. The feed shows them at once.

**What the logs show.** With `GOFLAGS=-tags=known`, the `seeds` command failed the story in orders 1002 and 1011, of 1000 to 1011, at 4f46f038. In both, an edge is elected 3 s after the return, and its first view takes 4 s more to commit.
Turbine 1 alerts on time. The tasks of the other two raise nothing until the very moment of that view, so it is the view that they wait for, and not a sync of their samples. In order 1003, which passes, that leader's term ends before any view.

**Cause.** Restarted edges place work by themselves while they have no leader. They stopped a second after they heard one, though its view still had only their earlier processes. So no task ran until the new view had got through the disks.

**Fix.** They go on for as long as the view has no process that is in reach (`presence/place.go`).

**Tests.** The transcript `slow_first_view.txt` fails without it. The story is now `TestAnAlertSoonAfterAShortBlackoutWaitsForNoSlowDisk`, unchanged.
