// Package source runs the source stages of the lanes for which this edge is primary: the first stage
// of every channel, and the only one that hears of a cut from the ledger.
//
// A group's channel brings its samples in order of time, up to a frontier. The frontier follows the
// data while that is whole. When a source falls behind, the frontier goes on by the clock and leaves a
// hole, so that nothing downstream ever waits for a gateway. Whatever then lands behind the frontier is
// reported to the ledger as late (late.go), and everything that went without it is done again.
// A lane's move is listed once, for all that waited for it (disown.go).
// A source that is quiet also leaves a parked frontier, for the tasks that can wait for its backlog (park.go).
//
//	entries --> feed --> stretches --+--> tasks, on any edge   (markers for their seals: marker.go)
//	                                 '--> recorder, here       (markers around each window: record.go)
//
// Each turbine's stages have one owner (lane.go), and share no lock with another's. What needs a disk, the ledger
// or another edge is left to a worker, so a sample waits for none of those.
//
// A source stage never waits for a task. One that has missed a push fetches the span (fetch.go).
//
// # A lane's step
//
// Each lane has one owner (lane.go), and shares no lock with another turbine's. An entry or a beat is one step of it, which
// ends with one message to each edge that reads it. Workers do what needs a disk, the ledger or another edge.
//
// A group is steady while each sensor's times rise with no step that could hide a loss (edge/series/steady.go). Its samples are
// then decoded once, and copied into a table, or into a frame if sensors have their own times. A frame has a whole kind in
// columns, lies among runs, and never leaves the farm (sample/frame.go). Anything else takes the general path, and tests hold
// the two equal. A read of the past takes late and resent samples too, in flat columns (edge/series/columns.go).
// Each group has its own frontier, so no alert waits for a slower kind. Switches that have not changed
// move on without a look at their sensors (edge/series/still.go), and a channel whose readers all rest only once a second (lull.go).
//
// For 2.5 s after an edge has come or gone, frontiers wait, since gateways are then finding their way. Those of sources that
// had already stopped go on. Tasks that test silence get a slightly fast clock's samples only when the farm's clock has caught
// up with them (edge/series/early.go).
//
// # Markers
//
// The recorder keeps about 32 MiB in memory, and the logs keep what open cuts want. So after a failover, or when a long backlog
// reaches the front of the link's queue, the source stage sends its markers again as the uplink asks. Once the recorder is half
// full, related streams wait for that too. All that is in the class of snapshots (edge/sched). A
// window's end goes ahead of such work, and starts its own feed (feeds.go). Closing markers are repeated until the ledger has
// their seals: each second, or in turns if an edge owes over 8,192. Markers have goroutines and queues of their own, so no
// sample or alert waits behind a storm's.
//
// # Clocks
//
// A field gateway's clock may be wrong. One pure function of source times and arrivals dates its samples (edge/dating). The
// taker only applies the ledger's offsets, and proposes one for a time in the future. The source stage watches each sensor for
// a break in its times, and tells the ledger, so that alerts and snapshots wait until it is live again (edge/series/watch.go).
// If the function then disagrees with the taker, the primary sets the offset and moves the samples (move.go). An admin's offset
// moves earlier ones in the same way (mend.go). An entry never changes: they are logged again, and another entry voids their
// first copies, with the signs of life that those gave. Both are late input.
//
// A resend or a lane's move is no evidence against a clock: a watch gets each sample once (resends.go). Nor does it count what an edge
// saw while it was cut off. A doubt ends as soon as its source has caught up (edge/dating/caughtup.go). A look first searches
// for evidence, a slice at a time, and without any dates nothing (search.go).
//
// A caveat is a source stage's word that some times or values can't be taken as they stand. It goes with them to alerts and
// pieces. edge/series/timing.go decides those of times, from offsets and arrivals alone.
//
// # Carries
//
// Every 20 s a primary logs a report-on-change group's last values again, as a carry. It asks other edges for changes until a
// carry has passed all that they may have. A carry replaces older changes only in a log that got it straight from the primary.
// One that is resent or copied replaces nothing. A carry sums up the signs of life too, since an unfilled pause leaves a value
// unsure for good. edge/lastvalue decides whether a value is known, unsure or unknown, and has the table of those states. A
// connection vouches for values with a Sparkplug birth, or by reporting them under a will. If the edge with that connection has
// gone, the primary makes those values unknown, from when the edge was last known to run. While it can't yet tell, carries stop
// short of the birth, since a later one would hide when the values were last known to hold.
package source
