// Package scenario plays a story on a cluster of real processes, checks every answer, and
// works out the figures.
//
// It acts only as a client and as the machines' owner. Times and answers come from what
// it sends and gets back, CPU and memory from the operating system, bytes from the link,
// and goroutines from each node's metrics.
//
// # Figures
//
// docs/testbed.md defines the main ones. These are the rest, and the finer points:
//
//   - alerts, snapshots, complete_share: Counts, and the share of alerts that ended complete.
//   - slowest_picture_s, slowest_hq_alert_s: The greatest picture_max_s and hq_alert_latency_max_s of any class.
//   - partial_first: Alerts of the class that were partial before they were complete.
//   - picture_bytes: The class's median picture, in samples from the farm that gives most, times link_bits_per_sample.
//   - survivors_core_share: After an edge has died for good, the share of their cores that the farm's other edges use.
//     It leaves out the 35 s from each grid fault.
//   - disk_bytes_per_copy: All that the edges wrote to disk during the story, over two copies of each sample sent, or
//     one on a farm of one edge. It is 0 in a folder that is held in memory.
//   - add_rules_s: From submitting the first rule, one at a time, until every edge had the last.
//   - outage_alerts_s, caught_up_s: From the end of a farm's last outage, blackout or shortage of cores until it had
//     shown every alert from before that, and until no gateway was over 3 s behind.
//   - calm_again_s: From then until the edges stayed under 1.5 times the cores that they used before the trouble, in
//     steps of 5 s. It is infinite if the run ended first, or the gateways never caught up.
//   - taken_share, ration_used: The part of the starved minute's samples that was acknowledged within it, and the part
//     of their ration that edges used.
//   - edges_dropped: Edges that headquarters showed as not live at any time in the story.
//   - stayed_picture_p99_s: Where links go down, the lone pictures of the farms that kept theirs.
//   - returned_last_record_s, returned_over_floor_s: From a link's return until every picture whose window had ended
//     was complete; and that less the link's time for the payload that came meanwhile. Each is of the farm where it is
//     longest.
//   - list_loads, list_loads_failed, list_load_p99_s: In flood, the people's loads of the alert list.
//   - hold_bytes: The most that all edges' sample logs had together, as headquarters reported it.
//   - roles: For each role: cores used, the busiest process, and the most memory, disk, ledger and goroutines that one
//     process had in each quarter of the story. The last three are read every 10 s.
//   - gateway_lag_max_s: The greatest age of a batch that was not yet acknowledged or, on Sparkplug, written.
//   - copy_floor_s, floor_s: Those bytes over the line rate plus the one-way delay. floor_s lets the sending start at
//     the alert, 30 s earlier. A changing rate counts as its mean over the story, and of several links the worst.
//   - link_bytes, link_bits_per_sample: All that the farms put on their links from the story's start until the last
//     record, with headers, repairs and idle traffic; and that over samples_saved, the raw samples in the union of all
//     snapshots, leaving out sensors that report on change.
//   - link_use, link_busy: Payload that reached headquarters, and all bytes sent, over the line rate while data waits:
//     from the end of a window until its picture is complete. Counters are read once a second, so these mean little
//     unless link_waiting_s is long.
//
// Two classes set lone alerts apart, for the figures only. The headline is then all_lone, which has every lone alert
// and counts each from its true start:
//
//   - live, after a long outage: those that neither need a backlog nor wait behind one.
//   - held, without --twin: those whose alert or picture needs a field gateway that, by its own log, waited for an edge
//     that was frozen or cut off. That time counts from the gateway's leaving.
//
// In chaos, the class failover has alerts all over the farm that are due 100 ms after an edge stops. Their latency is
// how soon alerting resumes.
//
// With --until-lone a run waits for the pictures of lone alerts only. The others are checked as far as they have come,
// and may lack only what is still crossing. Its figures then have until_lone, and count those others that are not
// complete in pictures_left_open.
package scenario
