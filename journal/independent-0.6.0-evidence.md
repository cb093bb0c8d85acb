# An independent trial of search, cases and signed evidence

It went by the manual, on real processes: three headquarters machines and two farms of six turbines, set up with `init` and `join`. A script of its own sent 1 Hz by line protocol, with planted faults, gaps and bad samples, and kept what it had sent. The pages ran in Chromium.

## What held

| Tried | Seen |
|---|---|
| Sorting, as a responder of one farm | 30 alerts went into 6 cases with 60 presses, from one list. Keys gave verdicts to a search's 11 alerts in turn |
| Search | 15 searches by verdict, code, component and words agreed with their counts and their CSV |
| `verify`, with only the program and the certificate, and no network | It passed the zip and its folder. It failed 240 drawn changes of the zip's bytes and 119 of the folder's files, some with the hash rewritten. It failed no signature, a new key, an edge's, a headquarters machine's own, and another fleet's certificate |
| The page | It asked for nothing but itself |
| Private words | Those of a case, a review, an acknowledgement, a clear, a shelf and Get more were in no file. `full` added all but the shelf's |
| Access | Another farm's responder got 404 on the case, its export and its files. A limited viewer's export had nothing of the other farm |
| Files | Nine awkward ones came back the same, as downloads. 25,000,000 bytes were taken, and one more refused |
| The leader killed straight after an upload; then `init --from` at another address | Seven cases kept their words, alerts, files and samples. Each machine's export verified under the first certificate |
| The flat table, 21,530 rows | Each raw value was the one sent, and none lacked. Each rolling mean was right. 20 rows near bad samples said "no value" |
| Trends | 329 rows, and steps of 20, 30 and 60 minutes with epoch times, agreed with what was sent. Codes' rows were not recomputed |
| Watching | Two minutes with no sample made their ten "partly". 20 s of bad ones did not, as the page's 95% says |

## Five untrue figures, all mended

| Where | What it showed | Now |
|---|---|---|
| A case's plot of a sensor that reports on change | Nothing before its first change or after its last, where the page says that a break means missing samples. A steady one had no plot | Each value holds until the next, a gap or the end |
| A case's trend of an alarm code | A flat zero through a repeating fault, since a period with a change has no mean | The highest code |
| A gated rule's total | "Watching for 0.06 h", when its gate had held for 20 s | "At most" |
| A hole in the trends. Found by reading | "Not watching", though after an outage the newest trends come first, and a week's take a day | That needs another turbine's row of the kind and period. Otherwise it is not known, so a whole farm's silence is too |
| The peers' median, in a snapshot's legend | 1,428.7 beside five values whose median was 1,446.9. It was of the last bucket before the alert | That of the values at the alert |

The test of watching had taken a period with no row at all for "not watching". It now has another turbine's row there, and two periods without.

## Search in 22 million alerts

The index had `BenchmarkSearch`'s rows for 200 farms and all their lists, 6.8 GB in the page cache. Its tables were written directly, in four minutes, so it has one level, which flatters it. Two alerts in a hundred have a note.
Each draw is 1,000 of the benchmark's searches, one at a time. The machine's load was 120 to 160 on 32 cores, so the figures are the thread's processor time, which crowding also raises.

| Draw | p50 before, after | p95 | p99 |
|---|---|---|---|
| 7001, on which the change was made | 5.7, 5.2 ms | 162, 126 ms | 366, 231 ms |
| 9101 | 7.6, 6.5 ms | 189, 142 ms | 995, 238 ms |
| 9102 | 5.8, 5.5 ms | 136, 116 ms | 347, 188 ms |

The answers were the same before and after. The benchmark itself, with 50 people on four processors, only queued at that load: its p99 was 2.5 s before the change.

The worst searches had sifted candidates by a list of millions before a short one. Each list is now ranked by what it has cost to drop one candidate, and left out while that is more than a row. A word also opens only the codes of the rule that is asked for. The two were not timed apart.
[What is left](bugs/rare-words.md) is mostly the list of notes.

## Not tried

- A quiet machine for search. Were it twice as fast, the p99 would be about at the goal.
- Retention on real processes, since it goes by when a record was saved. Tests in virtual time cover a case's added and later alerts, its files, and a held alert's linked snapshots. That a case holds what Get more made was only read.
- Unpacking on macOS or Windows. Two attached names that differ only in how an accent is encoded are both taken, and may collide there.
