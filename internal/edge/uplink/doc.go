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
//
// A piece has 10 s of the link, but from 16 KiB to 1 MiB. A larger one is taken again in parts,
// down to 10 ms of samples. A message has up to 2,000 alerts, or about 4 MiB before compression.
//
// From 0.3 s before a storm's first window ends, each group sends what has come as soon as the link
// could take it. So a picture waits for no later window than its own.
// Meanwhile bulk is held back, unless it ranks before those pictures, as causes do. Beyond 2 s,
// that takes a twentieth of the time at most.
//
// Late samples have the spans that they touch checked by digest, and sent if that differs. Until their window is about to end,
// that is bulk. From then on, a lone picture waits for no answer: a check names the messages that it must follow, and so
// does the word that its alert has been checked (checked.go).
//
// # A new connection
//
// A connection counts at HQ from its hello, and then replaces the farm's earlier one.
// A hello has the farm's release, and a digest of the rules and catalogue that it runs. If that
// differs from HQ's, the farm lists them before it gets any others.
// HQ gives out new versions if one has another content at the farm, as when an earlier release has
// dropped parts of it.
//
// A new connection carries alerts at once, and samples after one round trip, in which HQ says what
// it already has of the open snapshots and the last 40 s. An older time takes one more. No cut ends until HQ has
// also reopened the records that those pieces may change.
//
// An alert that is pending at the farm is sent too, and again when it ends or has its snapshot id.
// If it is still pending after 10 s, HQ hands it back to the farm's leader, since the edge that
// raised it may be gone.
// If the ledger lacks its version of the rule, the farm declines it. HQ then ends it, and gives it
// a snapshot id itself.
// While a farm has no leader, the first edge by name that can get through opens a messenger
// connection, once it has an alert to tell, if a rule tests silent, or else after 30 s. That
// carries only alerts and its word that it has no leader, replaces no other, and does not count as
// the farm's link.
//
// # Spares and copies
//
// Ten times a second, the leader tells its deputy the link's rate, and how far it has sent the
// windows that are about to end.
//
//   - A lone window ends: Its last second also goes to the other machine, as a copy. Such copies
//     add a 32nd to the bytes at most.
//   - The deputy has had no word for 0.2 s, and nothing else from the leader for 0.1 s: It sends those windows' ends as copies, until the
//     leader is heard, it leads itself, or that word is 0.7 s old. Once the word is a round trip old, an end goes only
//     while the leader could not yet have had more of it acknowledged.
//   - A lone window has ended, and one of its lane's edges has missed two beats or has just been
//     dropped: The other edge records that end from its own log, gets it onto a second disk, and it
//     goes as a copy. A field gateway that waits for its answer gets that without the late edge.
//   - An HQ machine's answer is 0.1 s overdue, or it has saved nothing for 0.25 s too long: The
//     leader sends copies of unacknowledged alerts and windows' ends to the other machine.
//   - The deputy is elected, or the leader gives its machine up or is sent away by it: The spare becomes the farm's
//     connection, and windows' ends and their checks follow its hello at once. All else waits for HQ to say what it
//     has.
//
// HQ stores a copy's samples only if it has nothing of that span, and never acknowledges a copy. A
// snapshot ends only on HQ's own word, so an HQ that was restored meanwhile gets all again.
// HQ ends a farm's connection as soon as a later one has claimed the farm. What a failing leader
// sent after its last word to its deputy can cross twice. On a link whose round trip is under 0.2
// s, the deputy sends no copies.
package uplink
