// Package promise checks a run against windsnap's promises, which docs/promises.md lists.
//
// It sees only what clients sent and got back: the run's record, and what headquarters'
// API still answers. It imports none of the engine. The language tells it what a rule's
// text means, and all else that it expects is worked out here and in package oracle.
//
// # What it checks
//
// It has the script, the generators' logs, the faults, every feed event with its time of arrival, the link's byte count
// and HQ's API. It regenerates what was sent from the seed. It takes a rule's meaning from the language's parser, and
// its arithmetic from docs/stages.md.
//
//   - Promise 1: Compares the id in every feed event, list, picture and download.
//   - Promise 2: Wants each revision that any feed showed to be at HQ, to have been saved there first, to be unchanged
//     when asked for again, and to keep the samples of the one before.
//   - Promise 3: Times the first record that a client of HQ saw.
//   - Promise 4: Works out from the rule which streams are due. Each due sample must be there or listed, and never
//     both. The script or a fault must make each reason true, and the last revision may not wait for data that could
//     have come.
//   - Promise 5: Recomputes every derived sample, to rounding, from the step before in the same download. Every
//     consumed range must be there. The last step must give the alert's value, or the record of a withdrawn alert must
//     show both.
//   - Promise 6: Compares every raw sample's number, time and bits with what was sent. Where the farm gives the
//     numbers, they must rise by one exactly where no sample lies between. A restated value must be the last change.
//     The record must say which numbers are windsnap's.
//   - Promise 7: Allows 1 s from the batch being sent to the farm's feed, and 1 s more than the link's delay from there
//     to HQ's feed. A rule across turbines or on silence gets 2 s more, to wait for laggards. Faults add their costs,
//     but an edge that is known not to hold the link adds nothing on the way to HQ. A true not_dated counts here,
//     unless a scripted fault caused the backlog and its gateway has not been live for 20 s since.
//   - Promise 8: Evaluates the rules over what was sent, backlogs included, and wants the alerts that stand to be the
//     same, with the same time, severity and value. None may stay provisional, be confirmed without its sample, or be
//     withdrawn after it was confirmed with no without. No feed may raise an alert twice, and every HQ machine must
//     list each alert that any feed showed.
//   - Promise 9: Counts a grid fault's snapshots. Holds each farm's link bytes to 12 bits for each distinct saved
//     sample, and 12 more on line protocol for its jitter, plus fixed overheads.
//   - Promise 10: Takes from the gateways' logs what each was told is taken. No last revision may lack any of it,
//     unless two disks are gone or the story set the budget. No well-formed sample may be refused.
//   - Promise 11: Wants a complete record's provenance to show markers around every group's whole span, and at every
//     step.
//   - Promise 12: Wants a machine that was frozen or cut off not to send a heartbeat without a problem while it lacks
//     an alert that its peers showed 5 s before.
//
// Its own tests plant faults in a recording of a real run, and want each caught under the right promise. A second test
// fires every step of the language on real processes. After a change to the API, record again with go test
// ./internal/testbed/promise -run Exams -update.
//
// # What the checker can't see
//
//   - Only blackout and stages drop unsynced writes. In other scenarios a killed process keeps them.
//   - It sees an acknowledged sample only if some snapshot asks for it.
//   - Sending a small share of the samples twice stays under the limit of promise 9.
//   - Rules are evaluated only on turbines with a scripted event or an alert. It trusts that normal signals fire no
//     rule.
//   - A storm's alerts are all held against their snapshot's download, but only some 40 are downloaded one by one,
//     besides those with derived streams.
//   - An alert's time may differ from the expected one by 2 s on a wrong clock, and a silent alert's by 1 s on a
//     gateway that was cut off. A silence may wait out a hold that its coverage lists, while the farm was behind.
//   - Faults that somebody else injects are taken to be within 2 s of their schedule, and the limits above grow by
//     that.
//   - On several machines, a record may be shown up to 50 ms before the time that HQ saved it, since the two clocks
//     differ. On one machine there is no such margin.
//   - An alert that a fault kept from being raised with its storm may have its own snapshot.
//   - It sees the markers of promise 11 only in a record's provenance, which lists at most 256 groups.
//   - An episode that begins before its rule is in force may be raised up to 1 s after that, or not at all.
//   - It checks promise 12 on the live feed only. The pages have tests of their own.
//   - No scenario has a rule on a report-on-change sensor, bad quality, manual clears, rule edits, or a full or damaged
//     disk.
package promise
