// Package lastvalue decides how far a field gateway's report-on-change value can be trusted between its changes.
//
// A value is known, unsure or unknown. Rules go on with an unsure one, and all that comes of it says since when
// and why. That is for input which a right value and an outdated one would both give.
// Each change starts out known. Then:
//
//	Event                                        The value is           Until its next change, or
//	The connection that vouches for it ends      unknown                another vouches, or history fills the time
//	That connection's edge is given up           unknown                the same, or the connection is heard again
//	That connection ends with a will             the will's             its gateway's next report
//	  after another connection has vouched       unsure, WillDisputed   the same
//	  and that one is its own client's, and on   as it was
//	A change is refused, or known to be lost     unknown                a connection vouches
//	The farm could not take or keep changes      unknown                it is confirmed
//	Its source's signs of life stop              unknown                they go on, or a backlog fills the pause
//	They go on, and the pause stays unfilled     unsure, GatewayPaused  it is confirmed
//	A subscription with no such signs is quiet   unsure, SourceQuiet    the subscription sends anything
//	With no such signs, a connection breaks      unsure, ConnectionLost it is repeated
//	A server that an edge reads may have hung    unsure, ServerPaused   it samples again
//	A message may have had any change            unsure, MessageUnread  it is repeated
//	Stamps and arrivals disagree on the last     unsure, OrderUnknown   it is repeated
//	All edges restart                            unsure, FarmRestarted  it is repeated, or headquarters vouches
//	A farm's only edge crashes                   unsure, EdgeCrashed    it is repeated
//
// A connection vouches for a value with a Sparkplug birth, or by reporting it under a will. A value is confirmed by
// that, or by a repeat that is Current. Unknown outranks unsure. A value that several origins have reported stands as the best of them has it.
// The end of a connection on one of a twin's legs counts only while the other has none that stands.
//
// The package does no I/O and reads no clock. What it says depends only on the set of things that it was told.
//
// # Reports with an old time
//
// A failure or a return that keeps the time of the value in force counts from when it came, and its
// offset keeps that time. In a backlog it goes by its message's own time, or by the signs of life
// beside it.
// With neither, it lies just before the sensor's next sample, and the value before it is
// order_unknown, or at its arrival if none follows. After a failure with a time of its own, the old
// value and time count again only if they can't be a resend.
//
// The time of the last change counts after 2 s if the report can't be a resend: the gateway's
// periodic samples are on time, or the same edge has taken that report before.
//
// A value is restated each second, and as soon as it is no longer unknown, unless another follows
// within a second and no new connection has reported it.
package lastvalue
