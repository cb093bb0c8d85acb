// Package flow runs the tasks that are placed on one edge, and keeps the ledger's alerts equal to what they find.
//
// A task's front run follows its channels as they come, holes and all. When the ledger lists late samples
// in a span that it has passed, a second run, the review, starts before that span and works forward.
// It stops where it agrees with the front again, or else takes the front's place.
//
//	time ------------------------------------------------------------>
//	front   ======= hole ===A=============>      A is raised, and is provisional
//	late            [....]                       the gateway's backlog comes
//	review    ~~~~~~[====]==B=========>          it finds B and not A: B is raised, and A withdrawn
//
// An alert is confirmed once its input is on two disks (secure.go), no late span lies in its look-back,
// and each hole there has been explained by its source or given up (holes.go).
//
// A task keeps nothing that it can't rebuild. Wherever it starts, it takes its episodes from the ledger,
// replays its input from before its waiver, and finds the same alerts with the same ids.
//
// A run is one pass of a task over its input. A finding is what a task says that one alert should look like. A waiver is how
// far the ledger has all of a task's alerts, as they finally stand.
//
// # Tasks at rest
//
// What a channel's readers share is done once, by the goroutine that brings each push (channel.go). A task gets a turn only for
// a push that could give an event.
//
//   - A guard follows the range of the group's values. Where that is too coarse, a gauge sums each sensor once and bounds a
//     window's outputs, for all rules that begin with that step (rule/stage/gauge.go).
//   - A task rests while its guard shows that it stays inside its limits, and dozes while no "for" could run out. It is then
//     fed once a second.
//   - A tape has the channel's last minute or two. A resting task gives up its windows and outputs if that is long enough. The
//     first push that might matter wakes it, and it fills them again with the same bits (resting.go).
//   - While every sensor stays known, such a task sleeps, and costs nothing. All that sleep are secured and waived as one
//     (roster.go).
//   - A resting task waits for a quiet source's backlog (waiting.go), and leaps over what is even of that (leap.go).
//
// Admission charges every rule as if it were awake, since a fault can wake them all.
//
// # Reviews
//
// A review takes clears by hand as given, and so the alerts whose samples the farm has lost or can't reach. provisional.go has
// each reason for which an alert waits. A silence is provisional until every edge has reported past it, for 60 s at most, and
// is judged again when the last of them has.
//
// # Work on the past
//
// A channel's readers make one pass over its past: each leg of it is fetched and decoded once, for all their catch-ups and
// reviews (pass.go). A log reads a turbine's part once for all its kinds (edge/log/warm.go), and other edges load and send only
// what the asker lacks (edge/keep/same.go). A rule that only tests silence gets about one hearing a second, and nothing of a
// backlog that came after its leg (edge/source/hearings.go).
//
// That work takes turns from the edge's scheduler, and tasks with least to read go first (urgency.go). A task gets a head start
// once a live, late or fetched sample lies outside its limits (glimpse.go), or if it lacked input while edges were away. Its
// catch-up is then live work. One with an alert that is active or not final has the same head start. A review that is waiting
// takes in what is listed beside its time meanwhile, and waits behind all others while more is coming.
// One that expects nothing of a backlog lets that gather, and goes last (trickle.go).
// A span that the front fetches afterwards needs none, so a new front backs up
// to those just before it (moot.go). A task waits for its own channels to take in late spans, and for no other's
// (edge/source/repair.go). A new owner whose rule has both brief and long tests starts on the brief ones, and leaves the rest to a
// review. Its alerts are provisional until that ends (lookback.go).
//
// # Seals
//
// A step that no longer has its outputs recalculates them when its markers come, in one run for all its alerts of about that
// time.
package flow
