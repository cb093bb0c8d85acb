// Package edge wires one edge machine together: its ledger, log, mesh, source stages, tasks,
// uplink, ingest and API. The logic is in those packages.
//
// # With no leader
//
// With no leader, edges place the work on those that they can reach, and tell them of late spans directly, so alerting goes on.
// One that is alone begins after 2 s. So do edges whose leader is stuck: too few of its followers can write, or its view leaves
// work with an edge that has gone. If no edge in reach has a sound disk, they all work without one. An alert that the ledger
// has not committed within 500 ms is shown as a notice: provisional, with its snapshot id pending. So is an alert's end, if its
// task has all the input for that. A silence, or an alert that only the clock raised, waits for up to 3 minutes if its gateway
// may have stayed with other edges (edge/flow/parting.go). One that lacks input waits while its edge hears nobody, and for 2.5
// s more, since the farm may have announced that episode. A storm's notices first wait for the ledger to apply what it has
// committed. A notice is on some edge's disk, or with a second edge, before it is shown: only an edge that is alone gives up on
// its disk, after 200 ms (edge/noticekeep.go). Every edge in reach keeps it, and one takes it to HQ. When the quorum returns,
// any edge commits the notices, and their tasks judge those times again. If no edge in reach has a notice, of an alert or of
// its end, HQ hands it back. Until the edges that are away have reported, no hole disproves it, and its record's silences are
// edges_away (edge/state/apart.go).
//
// An edge that is alone can acknowledge nothing. It logs and judges each batch once, and forgets after 20 s that it owes an
// answer. When it has a second disk again, it has the gateway resend.
package edge
