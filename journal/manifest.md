# What headquarters checks, when samples can come late

## The problem

Release 0.1.0 let the first piece stored for a span count for ever, and a complete record never changed. That was sound only because the farm
refused late samples. Once it keeps and judges them, four things break:

- A filled span can change, as when a report-on-change value arrives late. Saved revisions must not.
- Seals and the alert's value change too, and reach headquarters (HQ) before or after the samples.
- MQTT and line protocol no longer get sequence numbers at the farm, and those were how HQ saw a loss.
- Nothing tied a piece to its markers. With jittered times, a lost first or last sample went unseen.

## Which samples a revision has

| Option | Verdict |
|---|---|
| Store the archive's index with the revision, and ignore later pieces | Rejected on reading the judge. Its view of each group is loaded at another moment, and then follows a queue, so no one index describes it |
| Store the highest edition of each group | Rejected. Edition 2 of one span can arrive after edition 3 of another, and would slip under it |
| List every piece | Exact, but a whole-farm record would list tens of thousands, and a storm has 6,000 records |
| **The first piece counts, except in spans that the sheet lists with an edition** | Chosen |

Pieces are only added, so that list names the same samples for ever. It is empty on a healthy farm, and 0.1.0's revisions need no migration.
A span is listed only where the samples differ, found from a digest for each time. So an edition that changes nothing makes no revision, nor does
one that changes only a neighbour's window. None of the other options was built.

A revision's seals and value work the same way: it has none of its own until the alert's change.

The archive drops a piece that it has already, by a hash of gaps and data. A gap that was final, then open, then final again would have stayed open.
The edition is now in that hash.

## Digests

A piece that differs from its markers' digest is stored as an open gap. Ending the connection would let a farm with a lasting fault block its own alerts.
At first the piece was acknowledged too, so the farm sent it again only after it next connected. The simulation showed the cost: markers that were dropped for 1.9 s
in the middle of a window left 22 s missing for good. Now HQ answers that it differs, and the farm records the span again.

The farm says in its hello that it uses markers, and HQ turns its unmarked pieces into gaps at intake. The other way was to mark stored pieces as
unmarked, and judge them by the alert's release. That needs two sheets for each block, and an alert that saves the streams of a farm still on 0.1.0 could never be complete.

## Samples with no numbers

The old limit for irregular times was three spacings, because numbers showed anything shorter. Without them it is one and a half. A sensor whose
times are those of arrival breaks that limit whenever the network stalls, so a pause of up to 2 s is excused if samples bunch beside it.
That is a known weakness: a real loss next to such a bunch is seen only if all of the group's sensors have it, when the farm lists it.

A farm lists a gap only where all of a group's sensors are silent. In the `blackout` scenario one sensor with its own phase lost a sample 3 ms before that,
within the allowance for jitter, and the record didn't list it. Beside a gap the record is partial anyway, so there the doubt now goes the other way.

Numbers are passed over exactly where the record lists a gap. They are not worked out from the spacing a second time, so the two can't disagree.

**A wrong guess.** It seemed enough to stop comparing numbers when joining stretches of samples. The unit tests passed. On a real cluster, a clock that stepped
back 2 s gave a list of false `sequence_gap`s. One sensor's rows lay in runs of different widths, and each width was joined across the other's rows.
Numbers had been preventing that, and also the joining of pieces whose neighbours had not come. Now such stretches are joined only within one lane of one piece.

When a clock steps back, two runs alternate sample by sample. Checked as one stream, each alternation is a restart, and each consumed range is one sample long.
So each incarnation is checked alone, the overlap is declared once, and an output keeps one range open for each.

## The alert's value

HQ compares it with the latest value, at the alert's time, of each instance that the detector tests. It does not run the detector: a hold or a count can reach back further than the window.

A rule without steps had needed no decoding before its verdict. `BenchmarkStormVerdict`, 6,030 alerts, one machine, 4 processors of a busy 32-core machine, median of 3.
These are from a run with a pause of 3 s before the last second's pieces.

| | From the first of those pieces to the last verdict |
|---|---|
| Check once the causes are whole | 929 ms |
| Check once the samples up to the alert are in, and decode only those | 344 ms |

With no pause at all, the time from the last piece to the last verdict was 92 to 116 ms with no check, and 814 to 999 ms with the first kind.
The first try at timing the early check showed no gain, because the benchmark sends a minute of samples in under a second.

## Provenance

The first version gave each group's positions and digest for exactly the alert's window. That meant decoding up to 2 million samples for each request of a record,
and a scenario with 444 alerts then spent about two minutes fetching them. It now gives what the markers themselves said, for whole pieces, from the stored summaries.

## No quorum

A pending alert's record is a flag, and its picture is worked out with no pieces. Serving what other alerts had brought would be more useful.
But the alert's own markers have not gone out, and with everything present the record would be partial with nothing missing.

A connection replaces the farm's link only once its hello has come. It used to do so at its first message, but alerts can overtake the hello, and a messenger's would have cut off a healthy farm.
