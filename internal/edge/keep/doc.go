// Package keep puts each entry on two disks, and finds entries again on whichever edges have them.
//
//	taker --offer--> primary --copy--> standby
//	      <---ack---         <---ack---
//
// The taker is the edge that a gateway reached. The primary logs the entry and sends a copy on. It
// acknowledges once its own log has synced and the standby has acknowledged, which that does once its log has.
// Each sender keeps a ticket until then, and sends again if the receiver changes or says that it lacks it (resend.go).
//
// While a holder is late and a window's end waits for it, the other gets the lane's newest entries onto disks without it (rescue.go).
//
// Thousands of entries may wait at once, so nothing that is done for one looks at the others (unsettled.go, agenda.go).
//
// No edge refuses an entry because it is not the right one for it. Entries form a set that only grows,
// so any two disks will do. What that costs is that a source stage may not have seen an entry. So
// each edge audits its own log, and tells the ledger of every entry that it can't vouch for (audit.go).
//
// A copy can be lost later. So after every change of the farm, each edge asks the others which of its entries they
// have, and gives a second disk to the rest (census.go). Reads and retirements go by that alone (doubt.go, leave.go).
// An edge that is to leave first hands its entries over (handover.go).
//
// An entry can also miss its source stage, as when its lane moves at that moment. So each edge audits its own log once a
// second. It reports as late every entry that the rightful primary has not vouched for. Entries that found no second disk can
// be read only while their edge is in reach, so it reports those again when it returns to the view, and once the census has
// copied them.
//
// Entries form a set that only grows, so any two disks can stand in at once, and nothing is fenced. A new primary reads older
// spans from whichever edges have them. With one edge away that is all of them. With two or more away, a hole may be on those,
// and is listed so. A batch gateway is then asked for it. The edge that took a field gateway's entries keeps 45 s of them for
// that.
//
// # The census
//
// An entry counts as on two disks only when the second says so. After each change of the view, and when a log finds damage,
// runs out of disk or is asked to keep what its budget has dropped, the edges take a census (census.go). It waits a minute for
// an edge that is down, but entries that never had a second disk are copied at once.
//
//  1. Each edge walks its log, newest first, and asks the others which of its entries they have synced.
//  2. It gives the rest to the lane's holders, at up to 4 MB/s, or 16 if some never had a second disk. An entry that is too old
//     for the receiver's budget is left. Health says meanwhile that some samples are on one disk.
//  3. When every edge has finished, the ledger records which disks were counted. If two had been lost since the last census, it
//     keeps that time for good.
//
// doubt.go and losses.go decide what a read may lack. A time is in doubt if two logs are away, have been replaced since the
// last census, or report a loss there. Damage counts no more once a census has made up for it. A loss is final only when every
// log has answered, or two report it. A report-on-change value is not restated across such a time, unless a log without that
// loss shows that it was at work on the kind. It is then unknown until it is next reported (edge/source/stale.go). Edges that
// the ledger has as down cast no doubt on later reports.
//
// Retiring or replacing an edge needs leave from the ledger, which gives it to one edge at a time, and only in the view that
// was counted (edge/leave.go).
package keep
