// Package story holds what happens in each scenario: the fleet's shape, the rules, the
// anomalies, the faults, and the alerts that must follow.
//
// A story is plain data that follows from its name and options alone, and needs no
// cluster. Its times count from an origin that the player chooses. The full-size stories
// are frozen: a test holds their checksums.
//
// # The scenarios
//
// docs/testbed.md describes a full-size farm. The generators run for 45 s before a story begins. At the small size they
// send 45 s of the past instead, and it begins once the farm has that, except on site's wiring. Each item ends with the
// story's length.
//
//   - single: 200 lone alerts at random times, with the default related streams. Five turbines raise about six in ten.
//     Alerts that fall within a second share a snapshot. 4.5 min.
//   - storm: A grid fault trips 6,030 detectors in 300 ms. Each alert saves those voltages and power from the whole
//     farm. 32 s.
//   - whole-farm: The same storm, saving every stream of the farm. Until saved.
//   - whole-farm-lossy: The same at 2% loss. Until saved.
//   - mid-upload: The alerts of single, while an edge, the ledger's leader and each of three headquarters machines die
//     in turn. 4.5 min.
//   - busy: The alerts of single while whole-farm uploads. Until saved.
//   - slow-marker: Four stalls of 45 s, each with its own alert: before a detector, at it, after the alert, and on a
//     related stream. 1 min.
//   - slow-marker-no-hold: The same with hold_mb = 0, so that the logs keep only 40 s and what snapshots and rules have
//     asked for. The first two alerts must end partial. 1 min.
//   - wide: One alert saves 19,980 streams from six farms. Until saved.
//   - wide-faults: The same, while farms have an edge killed, cut off or paused, the leader killed, three edges killed
//     at once, or the link down for 90 s. Until saved.
//   - chaos: 80 lone alerts, a flapper, two storms and the example rules, with three headquarters machines. Every kind
//     of edge, headquarters, link and source fault comes once, in a seeded order. 4.5 min.
//   - ingest: Every sensor at 100 Hz (9 M samples/s), each with its own rolling mean and limit. One anomaly shows that
//     the rule runs. 1 min.
//   - ingest-one-rule: The same load, with only the gearbox rule. 1 min.
//   - fleet: 14 farms, or --farms N, and three headquarters machines: 200 lone alerts, a storm and a wide alert. 4.5
//     min.
//   - fleet-faults: The same fleet for ten minutes: 500 lone alerts, storms on five farms, a slow marker and a wide
//     alert, while edges are cut off, paused and killed, a farm loses power, a link goes down, and one headquarters
//     machine is lost for good. 10.5 min.
//   - soak: One farm for an hour, or --length D: a lone alert every 18 s on average, and a storm every 15 minutes. 1 h.
//
// Those have one gateway a turbine, whose sensors share their timestamps, and 488 of their 500 rules cover only a few
// turbines. These are less kind:
//
//   - site: busy, on a farm wired as real ones are: three gateways a turbine on three protocols, each sensor with its
//     own times, and switches that report on change. Until saved.
//   - blackout: storm on that farm, with 20 lone alerts in the last 2 s. Within 50 ms of the storm's end, every edge
//     and gateway loses power for 20 s. 50 alerts of the class failover are due 100 ms after it returns, and 5 s later
//     one saves every stream of the farm, from 5 s before the cut. Until saved.
//   - peak-failure: busy with three headquarters machines. Every 18 s one machine is killed, frozen or cut off for 6 s:
//     a plain edge, the link's holder, the ledger's leader and the headquarters machine in use, each in all three ways.
//     In the half second after each fault, 20 more lone alerts fire and 20 windows end. Until saved.
//   - alert-rate: 15 lone alerts a second for two minutes. Nine turbines raise over half. 2.5 min.
//   - rules: single with 5,000 rules. 500 are on every turbine: 50 of those across turbines, and 20 with an hour's
//     look-back. 4.5 min.
//   - flood: single. For its first two minutes, all 2,340 vibration sensors cross a rule's limit every 60 ms, and 500
//     people load the newest 200 alerts from headquarters, each a second after their last load. Halfway through that,
//     60,030 detectors trip in 300 ms. Until saved.
//   - backlog: single on site's farm. After a minute, every gateway is cut off for 60 s, and then sends what it kept,
//     oldest first. 50 of the quiet rules have limits that their signals cross daily. An edge that takes over 4 GiB is
//     a violation. 4.5 min.
//   - returns: Every 25 s an edge of two cores is killed, frozen, cut off or wiped for 9 s, under the example rules.
//     storm's grid fault comes 1 to 7 s after each return. 2 min.
//
// These too have 50 quiet rules with limits that their signals cross daily. Each edge may run on only two cores, and
// one that takes over 4 GiB is a violation:
//
//   - site-failure: peak-failure on site's farm. Until saved.
//   - dips: On site's farm, five to eight of storm's grid faults within two minutes, at least 13 s apart, among 100
//     lone alerts. While one trips its detectors, the ledger's leader dies for good. In a later one, another edge
//     freezes for 6 s. 2.5 min.
//   - three-edges: single on site's farm, with three edges. The leader dies for good after 80 s, and storm's grid fault
//     comes 80 s later. 4.5 min.
//   - dense: That story with 40 lone alerts and 180 turbines, each with 20 vibration sensors at 1 kHz. Its edges have 8
//     cores and 16 GiB. 4.5 min.
//   - last-two: dense's farm and lone alerts, on the staggered wiring. The leader dies for good as a storm's windows
//     end. With --turbines, the edges have fewer cores in step, and at least two. 4.5 min.
//   - low-orbit: busy on a link with a 40 ms round trip, 1% loss, and up to 15 ms more for each packet. Every 15 s, a
//     handover loses 0.1 s and draws a rate from 5 to 25 Mbps. 4.5 min.
//   - two-links: busy on the usual link and low-orbit's together. Each is down twice for 30 s, and never both. 4.5 min.
//   - many-farms: 200 farms, or --farms N, of 3 to 180 turbines, 30 on average, with 11 sensors each. Farms of over 45
//     turbines have three edges and the rest one. A third are on low-orbit's link. The fleet has 500 rules, and five
//     lone alerts for each farm. Half of the farms lose their links for five minutes, have one to three grid faults
//     meanwhile, and return at once. 2 to 4 s later, one of three headquarters machines dies for good. 6.5 min.
//
// These are on site's farm, with such edges and quiet rules, and run the example rules too: silent on every sensor, and
// rules across turbines.
//
//   - starved: single. For its second minute, each edge gets only 0.6 of the processor time that it used in the minute
//     before. An alert is due 7 s after that ends, if it is of that minute or the next 6 s. 4.5 min.
//   - slow-edge: single. A plain edge, and later the leader, gets a drawn 3 to 30% of one core for 30 s. storm's grid
//     fault comes during one of those. An alert is due as if that edge had died. 4.5 min.
//   - long-backlog: backlog with an outage of ten minutes, on 30 turbines and three edges. Its 200 lone alerts go on
//     for a minute after the return. A third of the gateways are never cut off, a third send live data first, and a
//     third, with all on the batch protocol, their oldest first. An alert is due 61 s after the return, if it needs a
//     backlog or waits behind its own gateway's. 12.5 min.
//   - stages: single. After a minute, storm's grid fault comes, and within a second every edge loses power. The gateways
//     are cut off, and go on sampling. Drawn thirds of the edges return after 20, 35 and 60 s, and of the turbines after
//     40, 50 and 70 s. A third of the gateways send live data first. A second grid fault comes 1 to 3 s after the last
//     return, and 2 to 5 s later the leader dies for good. An alert that needs a backlog, or waits behind one, is due
//     30 s after its turbine's return, which follows the quorum's. 4.5 min.
//   - after-overload: backlog, but from the return each edge has a quarter of its cores for four minutes. An alert is
//     due 90 s after that ends, if it is of that time or the next 6 s, needs a backlog or waits behind one. 7.5 min.
//
// With --turbines, the last two have an edge for each nine turbines, and at least three.
//
// An edge is kept to its ration by freezing it for part of every 50 ms, and for 150 ms at most. That needs Linux.
//
// At the small size, the rations last 6 s and the long outage 15 s. dips has five edges and three grid faults,
// site-failure three faults, dense and last-two edges of two cores, and many-farms six farms and an outage of 50 s.
// The times of stages' returns are two fifths as long. after-overload has 15 s of outage, and 15 s with an eighth of a core.
//
// Every window in blackout has some of the dark time, so its records must end partial and its pictures' times are
// infinite. Its results are acknowledged_samples_lost and the latency of failover. An alert whose sample was sent and
// never acknowledged may be raised or not. In peak-failure, the ledger's leader is also the link's holder.
package story
