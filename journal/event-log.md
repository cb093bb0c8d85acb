# The event log

## The problem

Outside a snapshot, a code was averaged: 62003 trended as 3236.6. In a real turbine's status log, 14 of 28 faults followed another within a day, and none within 30 s. So a snapshot's minute never showed the earlier one.

## Where events are kept

| Option | Result |
|---|---|
| A record of their own, through the ledger and the archive | Not built. Failover, late input, moved clocks, the link, backup and retention would each need a second mechanism |
| Cells of their own in the trends' store | Not built. An edge settles its account when it has the row of sums. A second row could die with its maker after that |
| At the end of the row of sums | Chosen. One version covers both. A 0.5.0 reader stops at the mark before them, and copies the bytes whole |

A row lists the times in which each value was seen, and no changes. A list of changes needs the value before the period, so a late sample would have to make the next row again too.
Changes and gaps are worked out as rows are read, and a value is remembered for a day.

A 0.5.0 machine drops the events when it merges two rows, or imports into one. A row without events therefore takes those of the row that it replaces.
Where the logs have dropped samples, or two rows were made apart, the events are united, time by time. Only a row whose samples have been moved replaces them.

## The cap

It goes by the minute, since a tally reads single minutes again, and chatter in one then hides nothing in the next. A plain "first 20" would hide a new code among the chatter, and the one that stays. So those are listed too.
Ten minutes of one switch take 1,429 bytes at 10 changes a second, 1,642 at one a second, and 91 at one a minute. 160 steady ones take under 340.

## A code's trend

The value that stood longest was considered. Stored rows can't give it, nor can a step whose changes were capped. So a code's mean is shown only if it never changed, which works on every stored row.
The sums are stored as before: `only while` on trends reads the mean and the deviation to tell which states lay between the extremes.

## Searching

A day's summary has each turbine's six hours as one log, unless that has over 500 changes. Then the ten-minute rows are read, and a summary's size stays bounded.

    go test ./internal/web/trends -run Searches -v -timeout 0 -days 365 -turbines 90 -farms 14

That store has 164 such sensors a turbine, and 4.4 million changes a farm, most on a few turbines. Its last day is whole and has no summary, which is the worst time of day.
The farms share one set of files, in the page cache. These are the least and most of three runs, on one core of a busy computer, without HTTP.

| Search | 2 farms of 4 turbines, 3 days | 14 farms of 90, 365 days |
|---|---|---|
| A turbine's last day | 16.8 to 23.2 ms | 34 to 49 ms |
| A farm's newest 100 | 2.4 to 2.9 ms | 11 to 15 ms |
| The fleet's newest 100 | 3.5 to 5.0 ms | 221 to 260 ms |
| A rare code in all of a turbine's past | 2.5 to 3.0 ms | 69 to 77 ms |
| The same on a farm | 2.8 to 2.9 ms | 123 to 149 ms |
| The same in the fleet | 5.3 to 5.7 ms | 1.90 to 1.95 s |

The first version read a day, and a day of look-back: 3.5 to 4.1 s for the fleet's newest. It now begins with an hour, and looks back a day only on a farm where some sensor needs that.

## What a running cluster showed

- `site`'s status bits change about 30,000 times a day on each turbine. A snapshot's newest 200 events were of eight minutes, and had no code. Codes now come first where not all fit.
- Every turbine's last minutes have yet to arrive. Listed by turbine, those gaps would fill a farm's page. Turbines now share a gap.
- Ten minutes of profiles, from three edges with six turbines wired as `site`'s, have 146 s of processor time. 0.04 s of it is the event log's, or 0.03%.
  `BenchmarkHeld` gives 8.1 to 8.5 ms for ten minutes of a turbine's switches without events, and 8.8 to 10.0 ms with them.
- Rows with events went through a 0.5.0 headquarters and its backup. It gave the same trends, and the 652 events came back the same.

## Left as it is

- Events come with their period's row, so a fresh snapshot lacks its last minutes for up to twelve. The page says so.
- An event has no mark of a doubtful clock, and `unseen` doesn't tell a silent source from a farm's loss. The quick way through periodic samples has neither.

## A sensor with several ids

At first each id was followed by itself. A sensor that went back to an earlier id then had a false gap for the time between, and a change that came with its return could be missing.
Taking the other ids' times out of the gap would have hidden that loss. So the stays of all its ids now go to one follower, a day at a time, and a new id is no event.
