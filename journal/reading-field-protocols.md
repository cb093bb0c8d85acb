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
| Is it a resend? | Yes, as far as a message's samples for one time repeat the latest at that time, and [in one more case](#resends-losses-and-slow-sensors) | Comparing single samples turns "on, off" sent twice into two pulses. Comparing with any earlier sample drops the last of good, bad, good |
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

An edge whose own clock is over 2 s slow can still give a wrong one.

### Putting dates right afterwards

Each message proves only a lower bound of its clock's error. So a backlog from a clock that was an hour fast was piled up at its arrival, and one from a clock 8 s fast stayed 8 s late but for its last seconds.
A resend to an edge that had measured the clock for itself got a second offset, and counted twice. We first left this, and marked such samples as stepped. But it was 4 of the 14 failures in 1,500 new seeds.
The first design had said that offsets are applied on reading. They never were: the taker writes them into the entry, because the log is indexed by farm time.

| Option | Why not, or why |
|---|---|
| Apply the ledger's clocks on reading | Every reader would need the ledger at an agreed index, and each query a second span: feeds, audits, pins, carries and signs of life. The ledger would have to keep every clock as long as the log keeps its samples. And somebody must still read the log, to find where the clock stepped |
| Hold samples back until the error stops growing | No alert would move. But nothing shows at first whether a message is live, so every step would delay alerts, and the part of a backlog that is dated before its arrival shows nothing to hold it for |
| Round offsets, so that edges agree | Fails at each boundary, and for any resend that is delayed by more than the unit |
| Log the samples again, and void the first copies | **Chosen.** Both are ordinary entries, so late spans, reviews, editions and audits work as they are. Reading stays a function of the entries alone |

A void names an entry, and is logged only when the new copy is on two disks. We first meant to void a time and an offset. Then two primaries that disagreed could each have voided the other's copy, and lost the sample.

The rule is that a clock's error changes only by a step, which leaves a jump in its times, so a run between two jumps has one offset. A drift has no jump, and would have had a day of history moved for crossing 2 s.
So an offset stays where its run kept pace with the clock under it: two arrivals, 10 s apart, with the same lag. "Was on time" won't do for that, since a draining backlog passes through being on time.

Wrong guesses:

- That keeping pace could be judged over the whole look. The live samples before an outage then protected the backlog after a step. It is judged in each run.
- That a clock which was put right ends an era. A backlog that comes newest first looks just like that, half a second after it showed the clock fast. An era now needs 35 s, and the clock gets its old offset back.
- That looking 30 s back was enough, since what moves is late and brings another look. Each round took 4 s and could raise an alert at the seam. The look now doubles until it finds the step, and only then logs.
- That a hole needs no more care than any other. Headquarters never lets a gap replace samples, so it would have kept the pile. A hole that a void leaves is sent as a filled span with nothing in it.
- That late spans should put the look off until all was quiet. After a blackout they keep coming. Only a change of offset does now, and looks that move nothing get rarer.
- That a check of a span's digest is always safe. Samples had only ever been added. Now a span could go back to what headquarters had, pass its check, and then be replaced by the piece in between. The uplink now waits for that piece's answer.
- That a sample which was twice in a last revision had to come from the move. A cut that shrank to its open gaps forgot its editions, so a recorder could fill a gap with what it had recorded before the late samples came. That could befall any late input.
- That no offset need ever step back in a last revision. A delay that shrinks by 2 s under an offset in steady use looks just like a drift. Moving that would withdraw up to an hour of confirmed alerts, so the overlap is declared.

We tried it on 800 seeds that all had fast field clocks and backlogs, and found the last four there.

The price is that a confirmed alert can be withdrawn by the sample that proves its clock fast. We take that for a sample whose absence nothing could have shown.
A record can be saved between the pieces of a move, and then has some samples at both times until its next revision. It lists the seam where both sides have an offset. Where one has none, that looks like a clock put right.
Only a clock that is still fast is looked at, so a backlog stays as it was dated if its clock is put right within a second or two of its end.

## Resends, losses and slow sensors

| Wrong answer | Cause | What we did, and what else we weighed |
|---|---|---|
| A sample twice after a step back (2000248, 3000187) | A time then has a sample of each run, and a resend of the first is not the latest there. We had suspected Sparkplug's births and the failovers. It needs neither, and failed in all three orders that we tried | A periodic sample is a resend if it repeats the last at its time *with its value*. That keeps good, bad, good. Times that are rounded to seconds keep the old rule, since 1, 2, 1 is ordinary there |
| An untimed QoS 2 message twice | Packet ids died with their connection | Its name and its release are logged beside its samples, and a resend is given its first time. Matching on reading reaches only 8 s back, and a reconnection may take minutes. Without the release, a reused id with the same payload would be acknowledged and dropped. Taking a message only at its PUBREL loses it if the connection ends before that |
| The same, from an edge that wakes | It reads the first copy after the resend was logged, with no DUP flag | After any pause of 2 s, a connection looks for what other connections logged meanwhile |
| A trickle that filled a window was complete | Headquarters believed a sensor's own pace unless it had seen the declared one | Records go by the declared rate alone. A notice that a sensor once kept its rate would have to be carried for ever, and misses a trickle from the start. The price is partial records until a wrong rate is put right, and the record says so. Rules still learn the pace, or they would wait 2 s for every sample |
| A value was restated over a gap in Sparkplug's `seq` | The doubt began when the gap showed, and any backlog nearby voided it | It begins at the message before, by that one's own times if it was history |
| Alerts up to 2 s late on a clock under 2 s fast | Changes waited for the edge's clock, and so did going on without a source | A feed adds the lead of the source's newest entry to the clock. Hearing such samples at their arrival was dropped on paper: that lies behind a frontier that follows their times, so they would never be heard |

We also believed that late samples at another farm were not relayed once its cut had settled. A story showed that they are: a relayed cut leaves a `Past` like any other.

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
