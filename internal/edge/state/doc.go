// Package state is the state that a farm's ledger replicates: who is up, where work is placed,
// which rules run, how far they have judged, what came late, alerts and cuts. Applying equal
// commands to equal states gives equal states. It does no I/O and reads no clock, and callers
// do the locking.
//
// The ledger decides nothing about samples. An edge that runs a task says what each of the
// task's alerts should look like (a Finding), and says so again until the ledger agrees.
// An edge whose log got samples that a task may have passed says that too (Late). For example:
//
//  1. A gateway is cut off. The farm's average goes on without it, and crosses its limit.
//     The task's Finding is provisional. The ledger gives the alert a snapshot, and a cut.
//  2. The gateway replays. Its primary reports the span as Late. The ledger lists that for
//     the tasks, and has the cut ask for the span again.
//  3. The task judges the span again, and doesn't find the alert. Its next Finding withdraws it.
//
// # Snapshots
//
// An alert joins the nearest snapshot that has a member within 1 s of it. A snapshot that spans 10 s ends at the next pause of
// over 0.6 s, or else at 20 s. It takes members for 25 s after the time of its last, for 20 s after one arrives late, and for 3
// minutes more while its cut is open. Each member keeps its own window and status. A span that HQ has is not sent again, so
// overlapping snapshots cost their union. Cuts for other farms go through HQ. In the ledger's entries and on the link, a storm
// is one record for each rule (snapshot/records/storm.go). Lone alerts overtake it there, and in the feeds.
//
// An edition is the last late span that a piece or seal takes account of, as a ledger index. At HQ, a piece's counts on from
// the time of its farm's last new ledger or disk image. Each snapshot that holds a late span wants it again, in a higher
// edition, and its steps are sealed again. HQ adds any samples that the farm has since lost (snapshot/assemble/keep.go), and
// writes a new revision if they differ. Until that has crossed, the alerts that need it are marked, so that HQ calls none of
// their records complete (outdated.go). Their seals are marked as outdated meanwhile. One that was made while edges with its
// input were away is open, and is made again until it is not. Another farm's share counts only once that farm has answered its
// cut (edge/uplink/relayed.go).
//
// # Placement
//
// The ledger holds a view: which edges are live, joining or down. It deals the turbines out by load, and puts a turbine's lanes
// on different edges. A task within one turbine runs on the primary of the sensors that it tests. Placement and routing go by
// lane, however many the tasks (duties.go). An edge's tasks share one waiver, and so do those of a turbine that lags. Work
// stays on an edge for as long as that works. One that has returned, or is new, stands by for its lanes. It takes back one a
// second, once the last is running, and last those whose tasks are behind or whose windows are open (edge/handback.go). Each
// edge has one judge (edge/presence). From what the edge sees at each beat, it decides whether that was frozen, whether it is
// led, which edges may be given work, and whether frontiers may go on. The leader drops an edge that has been silent for 0.5 s,
// can't reach another, can't write its disk, or whose clock is over 5 s from the rest. It must hear most of the farm for that,
// and leave at least two at work. The leader briefs a deputy, which keeps a spare connection to HQ and wins the next election.
// Windows' ends wait for neither (edge/uplink/deputy.go, copies.go, resume.go).
//
// An edge that is much slower than its fellows gives up its work, by eighths (ease.go). One that crawls is also down in the
// view, so that no read waits for it, and its deputy takes the lead from it (edge/relief.go).
//
// A failover can leave a gateway's last entries on one edge alone. The ledger keeps their times, and has silences there judged
// again if that edge goes and returns (strayed.go).
//
// # Imports
//
// An id, a task and a cut each keep one meaning for life.
//
//   - A task has one binding: its rule's arithmetic, and what the catalogue says of its turbines and kinds. An import that
//     changes the binding ends the task, and begins its heir (heirs.go). The old task stays for 24 hours, and judges late input
//     by its own catalogue. If its rule has been changed or removed, and it has found nothing, it is kept only as a turbine's
//     number in a fold, until such input comes (fold.go).
//   - An edit that begins over 2,000 tasks holds the next back until those have caught up, for up to 15 s. Edits that come
//     meanwhile become one (edge/uplink/edits.go).
//   - A source stage reads the time before an import from its sensors' earlier ids (edge/series/past.go), and with the members
//     of that time (members.go), so an heir has the same history.
//   - An active alert stays its task's, which decides whether it stands. The heir lists it too, and says when it ends. With no
//     heir for its key, it ends with its task.
//   - If late input changes which episodes cross that boundary, the heir begins anew and judges all its time again. It confirms
//     an alert that may be part of such an episode only once the earlier tasks have settled.
//   - A cut for another farm, or by hand, lists its groups exactly, and waits at the farm for its catalogue.
//   - A cut asks afresh for the past of an id that an import has given back (regained.go).
//   - A notice of a version that was no longer in force is committed as withdrawn. A true alert of the same key and time gets
//     an id of its own.
//
// A stored rule that can't be run, and one whose steps panic, stop alone, and coverage says why. The ledger never recovers from
// a panic, since a half-applied command would split its replicas. An earlier release's entries go to a frozen copy of its logic
// (edge/upgrade), so they replay to the same state. The first entry of today's converts that.
package state
