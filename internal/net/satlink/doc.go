// Package satlink carries messages between a farm and headquarters over a long,
// thin and lossy link, using only UDP that the farm starts.
//
// While a connection lives, each message arrives once and whole, in no promised
// order. When it ends, messages on their way may be lost, and the caller sends them
// again on the next one. Both ends prove their identity with TLS 1.3, and everything
// after the handshake is encrypted.
//
// The sender finds the link's rate and paces itself to it, so that the queue in the
// modem stays short and the choice of what goes next is made here, packet by packet.
// A connection may have several paths, each over a link of its own, and lives while any does.
// docs/link.md has its settings and security.
//
// # Classes and repairs
//
// Messages go by class, then by rank. A new message overtakes one that is half sent.
// Each class is listed with its use, and with the failures that its repairs are planned for.
//
//   - Urgent: Alerts. Of a backlog, the active ones go first, by severity. One failed block in a
//     million, at 3% loss or more. A lone packet gets 3 repairs.
//   - Tail: The end of a snapshot, status. Related streams lose this class while triggering ones
//     have waited for 2 s, but for a lone picture's last piece on a fast link. One in 2,000, at 1% loss or more.
//   - Bulk: The rest. Alerts with over 512 bytes of notes go first. One in 170, and only for the
//     end of a burst, when the link is idle.
//
// A repair is a Reed-Solomon packet that stands in for any one packet of a block of up to 64. Their
// number follows the measured loss. They go ahead of waiting data only for a block of four or more.
// What repairs cannot rebuild is sent again, at its message's rank.
//
// # Rate
//
// The sender measures the modem's queue from one-way delay, and paces itself to hold it near 50 ms.
// Under a round trip of 150 ms it holds a third of that round trip, but at least 15 ms and three
// packets. The two clocks need not agree.
// Under about 70 kbit/s packets are shorter, so that one takes 150 ms.
//
//   - New connection: The farm sends a probe of 37 kB, and knows a rate of up to 5 Mbps one round
//     trip later. Beyond that, it gains up to half each round trip of 600 ms.
//   - Reordering: A packet counts as lost once it is overtaken by more than any other has been in
//     the last 15 to 30 s, and by 1/16 of a round trip. Overtaking by over 250 ms or 128 packets is
//     taken for loss.
//   - Handover: What it lost is sent again about a round trip after its end. A longer path is told
//     from a queue within a few seconds.
//   - Rest: The rate is remembered. After 2 s without a backlog, bulk starts with a small flight,
//     so a fade that came meanwhile delays alerts by under 1 s. That costs a long upload about 0.4
//     s.
//   - Recovery: An empty queue with data waiting starts a probe. While the rate is under 3.5 Mbps,
//     or 70% of the highest seen, an idle farm also probes with 60 ms of padding, at least every 30
//     s.
//   - Padding: All of an edge's connections share a budget for it on each link: 1 kB a second, or
//     0.16% of a rate over 5 Mbps. A probe is padded only while that is at most a minute overdrawn.
//     An idle probe that finds a faster link is free.
//   - A dial fails: The farm tries again at once. An edge sends up to six hellos together after a
//     rest or a quick handshake, one for each 32 kbit/s of link_mbps, and then one a second.
//   - With several paths, each has its own pace. If an acknowledgement is late by 0.1 s and half a
//     round trip, the other unmetered paths send what that one had on its way.
//
// # Limits
//
// Send refuses a message of over 64 MiB, or over 128 MiB that is unacknowledged. With 2 MiB
// received and not yet read, the peer sends only urgent messages, and at 130 MiB the connection
// ends. It also ends after 2^32 packets. Beyond 1,024 handshakes under way, the oldest is dropped.
//
// # Packets, version 1
//
// Every datagram starts with a byte of version (high four bits) and kind, and a random 32-bit
// connection id. HQ answers a hello of another version with a refusal that names its own.
//
//   - 0, refusal: HQ. A reason: the version or the handshake.
//   - 1, hello: Farm. Chunk index, chunk count, and up to 1,200 bytes of the TLS ClientHello.
//   - 2, answer: HQ. Chunks of the ServerHello and HQ's encrypted handshake.
//   - 3, finish: Farm. Chunks of the farm's encrypted handshake.
//   - 4, data: Both. A 32-bit packet number, then encrypted: flags, perhaps an acknowledgement, and
//     a body.
//
// A body is message fragments, one repair, padding or a close. An acknowledgement has the largest
// packet number, a bitmap of the 128 before it, that packet's arrival time, and the bytes received.
// packet.go has the layout. A refusal is not authenticated, so it counts only until the first data
// packet from HQ. HQ sends one answer for each hello. The farm can send after one round trip.
//
// A farm begins a handshake on each link, and finishes the first that is answered. Its TLS
// transport parameters have a byte for each path, from that one on, which is 1 if the path is
// metered. HQ's are the byte 1.
// Without both, a connection has one path. Path n, from 0, has the connection's id plus n, and its
// own packet numbers and acknowledgements. Beyond the first, its secrets are expanded from the
// connection's with the label "windsnap path n".
package satlink
