// Package uplink is the farm's end of the link to headquarters. The ledger's leader
// runs it: alerts first, then the ends of pictures that are on time, then the rest,
// shortest picture first.
//
// It keeps nothing that matters. A new connection, from this edge or a new leader,
// learns from the ledger what is wanted and from headquarters what it has, and sends
// only the difference.
//
// Pieces are taken from the recorders once their samples are on both disks, as the link has room, while the window is still
// happening: causes first, and then the shortest picture. A span has the rank of the most urgent alert that needs it. A storm's
// causes go first only once the link has no time to spare, and pass lone pictures last. While a storm's windows end, its
// pieces end with their gateways' batches (closing.go), and short pieces share messages (rounds.go).
//
// A snapshot by hand is an alert's record with no rule (records.ByHand), and has a cut of its own. Its id follows from the
// request, so HQ can give it with the link down. The uplink ranks it last. An alert that needs a span which it has queued sends
// that itself, so about a second of the link can cross twice.
package uplink
