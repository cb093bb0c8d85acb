# engine-6: A hung disk looks well at headquarters

**Found by** an independent test of the core.

Steps: on a farm's only edge, make each sync take 60 s. Read `/fleet` at headquarters 40 s later.

Expected: the farm or the edge has a problem.

Got: nothing has been acknowledged for 40 s. Headquarters shows the edge as live and the farm as alerting, with no problem. The edge's own API names one.
With three edges, no reason is given for the hung edge.

It repeated 4 of 4 times. With a full disk instead, both name a problem.

Cause: `answerInspect` in internal/edge/inspect.go never uses `Edge.stalled`. `Log.Usage` and `ledger.Group.Problem` report only errors, and a hung disk returns none.

**Open.** No fix is in force.
