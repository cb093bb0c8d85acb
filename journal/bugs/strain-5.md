# strain-5: Alerts and the ledger wait for the uplink's scheduler; a late gateway and 360 alerts make that 8 s

**Found by** an independent test of the engine under load.

- **Steps:** `late_gateway_and_a_storm_hold_the_uplink.py`. One gateway sends 90 turbines, 2,700 samples a second, with a clock 40 s slow. Two grid faults raise 180 alerts each, which save the farm's power.
- **Expected:** 1 s more at most. **Got:** 29 of 100 unrelated alerts late, by up to 7.8 s at HQ and 3.6 s at the farm. 1.9 cores were idle, and the edges used 1.0 to 1.4 each.
- **Repeated:** 2 of 2, the second 7.0 s with 3.2 cores idle. One fault gave 4.7 s, and 30 turbines 2.3 s with three cores idle. **Control** (a right clock): 0 of 100.
- **Cause:** late spans are reported up to 20 times a second. `applier.reopen` adds a want for each turbine and part. `cut.AddWant` never joins wants of different editions. `setCuts` then builds and sorts all their jobs at each revision, and `scheduler.next` walks them, under `session.mu`. `sendAlerts` (edge/uplink/alerts.go) takes `session.mu` **while it holds the ledger's read lock**. So `replica.Apply` waits, and all other readers behind it. Any slow step of the scheduler thus stalls the leader.
- **Smallest fix:** `strain-5-alerts-lock.patch` gives alerts a lock of their own. **After:** 0 of 100, at most 0.6 s at the farm and 1.1 s at HQ. Late wants that touch should also be joined. With the link down, every edge rose to 1.4 cores on this story.
- **Elsewhere:** this may be the undiagnosed lateness of `peak-failure`'s storm, and part of K61 and backlog-5. That was not tested.

**Open.** No fix is in force.
