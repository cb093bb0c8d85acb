# Reading field protocols from the log

**Problem.** In 0.1.0 one edge, the turbine's home, put MQTT and line protocol samples in order, numbered them and sealed each span for good ([field-protocols.md](field-protocols.md)).
It had to guess when a span was whole, and whether an old time meant a backlog, a resend or a wrong clock. Runs with no fault at all showed what a wrong guess cost:

- A second gateway that sent every 5 s had 1,180 of 1,190 samples dropped, each with a PUBACK.
- A step back of 2 s lost 80 samples and an alert, and the record said complete.
- One frozen edge, or a historian that was steadily 20 s behind, had right clocks shifted.

Each patch had moved the guess. So we took the guess out of the write path.

## The design

The edge that takes a message logs it, with its arrival time, and decides nothing about order. Package `series` reads a span as a pure function of the set of entries.
A late entry only adds to the set, and `News` says where the reading has changed. Timers are left only in `Feed`, where they say when to go on.

For parts to equal the whole, every rule has to be local in time. That bounded each choice below: a reader looks 8 s back and 11.5 s ahead, and further only for kinds slower than 0.5 Hz.
We wanted a 30 s look back, to learn the pace of a sensor that is declared at 10 Hz and polled every 10 s. But a window reaches 30 s back and memory holds 40, so every cut would have read the disk.
Such a sensor now has gaps until its rate is declared. Letting the taker write the pace into the entry was rejected: a gateway that alternates between two edges looks half as fast to each, which would hide a loss.

| Question | Rule | What else we tried or weighed |
|---|---|---|
| Is it a resend? | Yes, as far as a message's samples for one time repeat the latest at that time | Comparing single samples turns "on, off" sent twice into two pulses. Comparing with any earlier sample drops the last of good, bad, good |
| Is a sample missing? | Yes, after a gap of over 1.75 steps. From 1.5, only if the samples before agree | A single limit can't work: jitter of 30% gives gaps of 1.6 steps, and a loss may give 1.4 |
| Where is the hole? | From half a step after the last sample, but no more than 2 s before the next was due | From the last sample on, every window between two 10-minute samples would be partial |
| Does a value still hold? | While its gateway's periodic samples have no pause of over 3 s | See below |

**Telling a dead gateway from one with no periodic samples** is not local: both show nothing nearby. So the taker logs a notice once a minute while periodic samples flow.
A change depends on signs of life only if such a notice comes after it, or under two minutes before. A notice that held for ever would leave holes for good at a site that moves its periodic samples to the batch protocol.

**Life is each gateway's own.** We first took any periodic sample of the turbine as a sign. Then a switch on its own gateway became unknown when another died, and one on a dead gateway was restated while another lived.
A gateway is now its credentials' name and its protocol. A client id or an address would tell more apart, but each may change at a reconnection, and its values would then be unknown until they next changed.

**Changes and periodic samples go in separate entries,** and so do times over 3 s apart. With one entry a message, a first value stamped an hour ago made an entry an hour long, which said that the gateway had been alive all that hour.

**A doubt is ended by a notice, not by a resend.** We first let any later arrival of the value lift a Sparkplug doubt. But a birth may repeat a time from last week, and nothing near that time shows the doubt, so `News` would have missed it.

## Why a stepped clock is merged by time

After a step back, we could keep the two runs apart and have rules read them in order of arrival. That needs the place of the step, and nothing gives it:
a backlog beside live data, a message that a frozen edge logs a minute late, and a step all show as older times arriving after newer ones. With constant values a step can't be seen at all.
Order of arrival also depends on which edge took what, by whose clock, and is not local in time. Merging by time needs no decision, loses no sample that differs, and gives the same answer on every edge.

The price is paid inside the overlap. Old and new values alternate, so a `for` hold can be broken there, though a plain limit still fires once, since an episode outlasts 10 s inside the limit.
A change that is stamped before its sensor's previous change is judged, but the one with the later time stays in force. Samples over filled times are marked as stepped, so that a record can say so.

## Offsets

A sample dated after its arrival is the only proof of a wrong clock that these protocols give. The offset goes through the ledger, keyed by sensor and source time, so that a resend to another edge gets the same farm time.

Ending an offset is the hard half. When a clock was 8 s ahead, a timely sample is either a clock put right, or a resend delayed by 8 s, and every draining backlog passes through that delay.
Ending on the first timely sample would log such a resend twice. So it takes a timely sample too soon after a fast one to be a delay, or 2 s of timely samples with a steady lag. A report-on-change sensor has only its one sample, and that counts.
A wrong decision here puts a few seconds of samples at the wrong time, with their offset declared. It loses none.

**The worst case that is left is a fast clock that is first seen in a backlog.** Each message proves only a lower bound, so the offset grows in steps, and the samples already stored lie too late, by up to the backlog's length.
Drawn stories found it, since a gateway buffers until its farm is up. We tried leaving such samples unmarked, as their offsets are declared anyway. Records then said complete over two interleaved runs, so they are marked as stepped.
Putting them right needs an entry that voids another, and would withdraw confirmed alerts without an admin's word. We did not build it.

Other ways to get a wrong one: a backlog sent beside live data from a fast clock, and an edge whose own clock is over 2 s slow.

## Attempts to break it

`go test ./internal/edge/series -stories 1500` draws stories with jitter, loss, flushes, steps, delays of up to 25 s, resends, doubts and both forms in one group. The properties of `Read` held from the first run. The rest did not:

- `News` called a first value a plain filling of a hole, though another sensor of the group had a value later than it could see (story 86).
- A Carry dropped the Replay notice that voided a later doubt (story 226).
- `Feed.Add` missed that a batch ahead of the frontier changes the reason for a hole behind it (stories 40, 62 and 1812), and that a sample can close such a hole (54).
- A worked example, not a drawn one, showed that one real loss spoiled the jitter test for the next 16 samples.
- The taker's tests showed that an edge with no quorum noted a clock put right, and went on using the old offset for that message.

The whole farm's simulation found three more. Two offsets of one fast clock put equal values on one farm time, and the second passed for a resend, so the test now looks at the source time (seed 1200053).
And a review took an episode's "no longer checked" from the present, and raised a second alert in the past, so a stage now works that out in its warm-up (1200037).
A third was that a Sparkplug birth repeats the last sample of a sensor that has stopped, which counted as hearing it and put off its `silent` alert (1200373).

On paper we found one more. A gateway that polls a value with the time of its last change would log ten entries a second at one old time, and each would be read again for the next.
The taker now keeps such a repeat twice, and then once in 10 s.

## Cost

A section predicts each time from the last, so sensors with their own timestamps cost little more. Bytes a sample, for 16 sensors of float32:

| Times | One row a message | Ten rows |
|---|---|---|
| Shared | 5.6 | 5.1 |
| Own, in milliseconds | 6.5 | 6.0 |
| Own, in nanoseconds | 9.3 | 9.0 |

Millions of samples a CPU-second for the protocols' benchmarks, with 100 ms messages. They include the client, and neither has a real farm behind it. One run each, on a machine with a load average near 100:

| | Through a home | Logged by the taker |
|---|---|---|
| Line protocol, a line a row | 0.67 | 1.23 |
| Line protocol, a line a sample | 0.52 | 0.88 |
| MQTT, JSON | 0.74 | 1.59 |
| Sparkplug B | 0.71 | 1.30 |

Some of that work has moved to the reader, but only for the groups that a rule or a cut reads. With one row of 16 sensors an entry, a `Feed` takes 12 ns a sample for batches, and 340 to 450 ns for field entries.
`News` reads its surroundings twice, which is 0.5 ms for such an entry. A backlog is therefore cheapest in long messages.
