// Package ingest turns what gateways send into checked log entries, and hands them to a Sink. It speaks
// the batch protocol, and the packages below it the others. An acknowledgement means the same on all of
// them: two of the farm's disks have the samples.
//
// # Backlogs
//
// What a farm can't yet serve stays at its gateways. Nothing that is done for one entry looks at the others that wait
// (edge/keep/unsettled.go, agenda.go).
//
//  1. A connection is behind when its samples, or its oldest unanswered message, are over 2 s old. It then takes turns at its
//     edge's gate (gate.go), on every protocol, for an equal share of bytes.
//  2. The gate has room for what the farm has lately worked off in 200 ms, and at least 64 kB for each processor. An entry counts
//     for 512 bytes more than its size. It leaves that room when every edge has answered a call that waited behind it, and behind
//     its tasks' input (edge/mesh/backlogs.go). Several such calls are under way at once, so nobody waits for one while there is
//     room. Live samples and the ledger find at most one room's worth of each edge in front of them.
//     MQTT at QoS 0 has no answer to hold back. So only about 150 kB of it can arrive ahead of the
//     decoder, and that goes without a turn once it may be 0.7 s old (edge/ingest/mqtt/unread.go).
//  3. Edges tell one another which turbines and kinds they have yet to read, and from when. Frontiers wait for those, since a
//     sample behind a frontier costs about twice as much (edge/source/unread.go). A group that a rule of silence or one across
//     turbines reads still goes on by the clock. So does one that has held later samples back for over a minute.
//  4. Meanwhile lower classes of work get little but their least shares (edge/sched), snapshots' open gaps there are
//     not_arrived, and health says that the farm is behind. Pieces end 2 s short of where the farm has read, since some sensors
//     are read further than others. If one does have such a seam, the gap beside it is filled only after that
//     (edge/uplink/seams.go). If a connection breaks while the gate holds it back, the gap of what it still owed says so
//     (edge/mesh/brokenoff.go).
//  5. An edge that has far more of the backlogs than its fellows asks some of their gateways to go to those (spread.go).
//  6. An edge owes answers when the farm takes over a second to work off what it has sent, with backlogs among that.
//     New connections then come in one at a time, each when the farm has worked off all that went before, or the last has
//     turned out to be live (door.go). On line protocol, a new connection's first write takes a turn at the gate instead.
//
// While it has two disks, an edge reads a batch gateway no further than 512 kB beyond its
// acknowledgements, or up to 10 s of samples if the disks are slow. After each answer to a recall
// it rests for as long as that took, up to 2 s. An edge that becomes slow closes its connections
// once. So does one that has been alone for 20 s, once it can keep batches again.
//
// Writes of line protocol of over 128 KiB wait their turn, 64 at a time, and those of over 4 MiB
// two at a time.
package ingest
