// Package simulation runs the whole of windsnap in virtual time, breaks it, and checks
// the promises from what clients saw. It has only tests.
//
// Edges, headquarters, the link's transport, gateways and the API are the production
// code. Only the network, the disks and the clock are stand-ins. A seed fixes the
// fleet, the data and the faults. The command in internal/testbed/seeds also fixes the
// order in which goroutines run, so that a failure shows again every time.
//
// The files, by job:
//
//	world, faults, starve, edits, play       the machines, and what is done to them
//	script, draw, kinds                      a run's story, and how a seed draws one
//	gateway, sensors, send_*, sent           the gateways, and the log of what they sent and were told
//	audit, offline, alerts, silences,        the checks, which know that log, the script
//	record, reasons, timing, observe         and the API's answers, and nothing else
//	verdict                                  how failures are reported
//
// The other files are stories.
//
//	go test ./internal/testbed/simulation                           the quick set
//	go run ./internal/testbed/seeds 1-10000                         lists the seeds that fail
//	go run ./internal/testbed/seeds 17                              prints a seed's trace
//	go test ./internal/testbed/simulation -long -timeout 0          adds the stories of hours
//
// # Ranges of seeds
//
// docs/testing.md has the kinds of story that seeds from 1,000,000 on draw.
//
//   - Seeds below 1,000,000 use only the batch protocol, with up to 16 faults and sometimes a budget of zero. Those
//     above 200,000 add stalls, and those above 210,000 clears by hand and a switch.
//   - Seeds from 21,000,000 to 21,999,999 have empty and old disks, damaged bytes, added edges and retirements, one
//     after another, with 15 s between.
//   - Those from 23,000,000 to 23,999,999 have gateways that send no times, and no fault that holds up their messages.
//   - Those from 24,000,000 to 24,999,999 give each farm two links, one perhaps metered, which fail by turns. The
//     failure of one excuses nothing.
//   - Those from 58,000,000 to 58,999,999 give an edge or a machine of HQ a slow processor, disk or network, or every
//     edge a slow processor. One slow edge has the limits of a dead one.
//   - Those from 620,000,000 to 620,999,999 add faults that outlast their windows and a rule that records, and check
//     courses and linked snapshots against what was sent.
//   - Those from 71,000,000 to 71,999,999 all have wrong clocks, beside switches and rules that look back, and no edits
//     or clears.
//   - Those from 72,000,000 to 72,999,999 are the same, with JSON at every QoS, and gateways that go from a certificate
//     to a token. Those from 86,000,000 to 86,999,999 are like those, but are declared to send oldest first or, from
//     86,500,000, never to correct. Those from 70,000,000 to 70,999,999 have the stories of the first, with a certificate
//     that names no gateway in place of that token.
//   - Those from 73,000,000 to 73,999,999 have an admin correct a slow clock after its alerts, and an edge fail while
//     the samples move.
//   - Those from 77,000,000 to 77,999,999 import sheets among their faults: other components, counts and models. They
//     want the same alerts, and every sample of each sensor that stays. From 77,900,000 they also make edges connect to
//     their turbines again.
//   - Those from 87,000,000 to 87,999,999 have field gateways that send to two edges, on connections that cut their
//     messages otherwise, lag or part. From 87,500,000 they round times to seconds, and from 87,750,000 values return
//     by chance.
//   - Those from 79,000,000 to 79,999,999 have gateways with records: qualities as numbers of either dialect, new
//     tokens with no new report, and bridges that open with old messages.
//   - Those from 62,000,000 to 62,999,999 add codes that come, go and chatter, and check the trends and the event log
//     of every machine: each event is a sample, each change is listed or counted, and each gap is true.
//   - Those from 63,000,000 to 63,999,999 change farms' settings among their faults, some to a wrong hq. Edges must
//     restart one at a time, and end with the version in force. Those from 64,000,000 to 64,999,999 have the same
//     stories, with no fault beside a restart.
//   - Those from 94,000,000 to 94,999,999 have sensors as slow as 0.1 Hz, a turbine's gateways at different paces, and
//     alerts that are milliseconds apart. An edge fails as the windows end. Once calm, a farm must fetch none of its past.
//   - Those from 95,000,000 to 95,999,999 follow calls between edges, or the link's messages if the seed is odd, with
//     copies that are stale, or have a part that is empty or out of range. They want only that no machine stops.
//   - Those from 978,000,000 to 978,999,999 have Sparkplug bridges that relay no commands, fixed aliases, and imports.
//   - Those from 78,000,000 to 78,999,999 have Sparkplug nodes that send by alias behind bridges, with pools of
//     connections, overtaken messages, and data that is parked across moves.
//   - Those from 911,000,000 to 911,999,999 have a backlog that leaps and stalls for minutes.
//   - Those from 731,000,000 to 731,999,999 have the farm keep its gateways waiting while some of their sensors fall silent.
//   - Those from 958,000,000 to 958,999,999 cut gateways off while their rules rest, and draw another fault during the
//     outage or the catching up.
//   - Those from 925,000,000 to 925,999,999 have no gateways: edges read the turbines by OPC UA, or by Modbus if the
//     seed is odd, through one fault at a time. Their own checks want every alert, true values, and no gap while any
//     edge could read. In those from 926,000,000 on, one edge dies and then all the others, and what they had read 0.35
//     s before must be kept. Those from 927,000,000 on add a node whose changes are published seconds late.
//
// # What it checks
//
// The gateways note each sample, when it was sent and when it was acknowledged. The checks have that log, the script,
// the API's answers and, at the end, the edges' disks. Each violation names its promise, the alert or sample, and times
// from the story's start. The TestChecks… tests tamper with a good run's answers, and want each change caught. A late
// alert is a violation of its own sort, and stops no other check. These must hold once every fault has healed.
//
//   - Promises 1, 2: Every id and revision that any feed showed is HQ's.
//   - Promise 3: Each alert was shown saved within 5 minutes of its raising, or of the return of its link or of HQ's
//     majority. Another fault counts only until HQ has the alert: while it stops the edge that showed it, or else for
//     11.3 s.
//   - Promises 4, 10: A record has every stream that its rule names, and every acknowledged sample of those. Only a
//     budget of zero, or two disks lost with under 15 s of peace between, excuse one. Each reason is true of the
//     samples on either side, and each of an earlier revision was true when that was saved. Each revision has the
//     samples of the one before, unless they have moved out of its window for good, and restates only its own last
//     values. A complete one is revised only by a sample that nothing foretold, or one that shows its unverified times
//     to be fast, and lacked no other. No well-formed sample was refused, and none still waits.
//   - Promise 5: Every derived sample has its causes, and the value that the independent arithmetic gives over all
//     samples kept. A complete record shows the value that its own samples give, which is the alert's unless that was
//     withdrawn.
//   - Promise 6: Every sample was sent, with that value, quality and time. Every revision dates it within 2 s of its
//     true time, or else marks it. In the end it is within 3 s of all that the samples prove. A right clock that is
//     heard in time has no mark, nor has a lone switch's change that looks just the same. The alerts of the true times
//     stand, unless their inputs are out of step in a way that nothing could settle, or the rule lists them as
//     predated. Each gap, restart and step back is declared.
//   - Promise 7: An alert is shown within 1 s of its input, plus four syncs. It gets 1 s more for a fault of one edge,
//     3 s if it must wait for a source, and 3 s on a backlog. A fast clock's first backlog counts from its end, which
//     shows its times. A step back earns nothing, but in three stories that each state when it can first show. If a
//     stopped source's window raises it during such a fault, it gets 8 s more. Under several faults, it is due 3 s and
//     eight syncs after the last edge's going or return, or the end of a stall or a blackout, and 2.5 s later if it may
//     wait for a source. While two edges are away, one that needs their past or other gateways waits for them. A stall
//     earns time only for alerts that go through it. Under the seeds command, each alert must also reach HQ in its
//     time.
//   - Promise 8: The alerts that stand are those of that arithmetic over the samples kept, with the same time, severity
//     and value. None is provisional, and none is active after its episode. Under the seeds command, without may name
//     only what the farm still lacks, or a source that has died or is still slow. One that was confirmed is withdrawn
//     only if some of its without has come, or after a late change on a field protocol, or a second run of a clock that
//     stays over the first, that bears on it. A span that is listed as deaf or as a lost disk's must lie in that fault,
//     and excuses no alert.
//   - Promise 8, silent: Each alert lies in a pause in arrivals, and each long enough pause has one, unless every edge
//     was away. A sample that arrives within 250 ms of its time may count as heard at that time, and an earlier one 250
//     ms after it arrives. A copy that a gateway left with a frozen edge may arrive when that wakes.
//   - Promise 9: No sample crosses the link again after its acknowledgement, unless late samples have changed its span
//     and HQ has said that its copy differs.
//   - Promise 10: The logs of the edges that run are opened, and each acknowledged sample is in two.
//   - Promise 11: Stories drop a channel's markers. Only that channel's streams, and the steps below them, may then be
//     missing, and they must be.
//
// Two things are not known outside the farm: which unacknowledged samples it kept, and the instant at which an edit
// took effect. The alerts must be exactly right for some choice of those. A Sparkplug sample counts as acknowledged
// once its edge has answered a ping sent a second after the sample arrived.
//
// A value that a record or alert calls unsure needs a cause in the script, and one that has been wrong for 5 s needs
// that mark. A farm knows only its last write before a stop, so what it says of the stop may begin 1.3 s and eight
// syncs early. A report-on-change sensor on Sparkplug is in stories and in no seed. Outside the seeds from 71,000,000
// on, a field gateway's wrong clock is drawn without edits, clears, switches or long look-backs, and one that is over 2
// s ahead only with plain limits. Of a run's complete records, it downloads about 16.
//
// # The runbook's operations
//
//	go test ./internal/testbed/simulation -run RunbooksOperations -operations 50
//
// Each seed restores HQ, drops a ledger, retires a machine or replaces disks, with a fault meanwhile. backup, restore
// and drop-ledger first lose power at a drawn write. Those from 5,000,000 on drop a ledger with --same-disk. Records,
// rules, shelves, tokens, webhooks and trends must then be as before.
package simulation
