// Package mqtt takes samples over MQTT 3.1.1 and 5, as JSON or Sparkplug B. It is the
// end of the line, not a broker: it relays nothing between clients, and keeps no session
// past its connection. A PUBACK or PUBREC means that two disks have every sample not refused.
//
// # Sparkplug's births
//
// An edge asks for a rebirth after data without a birth, an unknown alias, a gap in seq, an import
// that may give a birth another meaning, and a bridge's new connection, for each node that it had.
// A dead device's data is read by its last birth, once its node has died or been born again with
// the same bdSeq. Births set no pace. A pool of connections costs least if it all goes to one edge.
//
// A connection is a node's own if its will is the NDEATH or, with no will, it has that node alone
// and subscribes to just its NCMD. On any other, data whose timestamp fits two births with other
// aliases waits, and values are unsure from the node's last message until an NBIRTH. A value is
// unknown for that time if the birth has another, and came to the same edge as the last.
//
// # When a node's values are unknown
//
//   - After a gap, an unreadable message, a death or the loss of a node's last connection,
//     report-on-change values are unknown until they are reported again. For a gap, that is from
//     the message before it, and is taken back if the missing one comes. An NDEATH counts only if
//     it has the birth's bdSeq. None of these counts once the node has had a birth on another
//     connection.
//   - A death counts from its own time, less the error that the node's clock has shown. A will has
//     none, so it counts from its arrival. Values are unsure as connection_lost from the node's
//     last message, or from 90 s before the will if that is later.
//   - A lost connection counts from the last packet that the edge heard. If the edge itself has
//     gone, it counts from up to 2 s before that happened, or 20 s if all edges restarted while
//     they had no quorum. One that returns asks for rebirths. If the connection has lasted, and seq
//     has no gap, the values are then known throughout.
//   - Historical values are kept, in any order. If they come after a connection was lost, and take
//     up within 3 s of that with no gap in seq, the report-on-change values count as known
//     throughout.
//   - Behind a bridge at QoS 1, values are also known through its move, or its edge's absence, if a
//     node's seq goes on with no gap until its rebirth, with the same bdSeq, or the move begins
//     with a resent birth. With no rebirth, the seq alone will do, if its data has timestamps and can
//     be read. For a node that sends nothing meanwhile, nothing shows that.
//
// # Wills
//
// A will is dated by the farm's clock, whatever time it has, after the changes that its connection
// sent. After a keep-alive timeout or a takeover, that is when the client was last heard. If the
// edge had stood still, it is before that.
//
//   - The next report is dated before the will: The will holds until that report arrives. The
//     gateway's latest value is then stated again, with an offset. A new report within 2 s of its
//     arrival is put just after the will instead.
//   - A connection's end comes after the next one's report: The will is left out, if that
//     connection has the same client id and a will, and has not ended. Under another id, or after a
//     goodbye, it holds as will_disputed.
package mqtt
