# engine-5: An edge that restarts on a full disk judges nothing, and then confirms false silences

**Found by** an independent test of the core.

Steps:
1. Fill the disk of a farm's only edge, or of all three (`three`). Gateways send throughout.
2. Restart the edge.
3. Every turbine overheats. Free the space 30 s later.

Expected: the alerts are shown while the disk is full, as they are without the restart. No `silent` alert stands at the end.

Got: 0 of 3 alerts while the disk is full. Headquarters says that it has no link. On one edge, three false `silent` alerts are confirmed afterwards.

It repeated 4 of 4 times on one edge, and 2 of 2 on three. With the disk full and no restart, all three alert.

Cause: `Judge.Usable` in internal/edge/presence/place.go leaves out an edge that is stalled, itself too, and so gives nil.
`route.New` (edge/route/route.go) then drops the edge, as the view holds its old boot. No lane has a primary, so entries are read and dropped.
The diary (edge/presence/diary.go) counts that time as listened to.

Elsewhere: probably the last edge left of a farm, if it restarts with a full disk.

**Open.** No fix is in force.
