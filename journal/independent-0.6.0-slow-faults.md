# An independent trial of slow faults, events and recordings

By somebody who built none of it, on real processes and in Chromium. A gateway of the trial's own sent line protocol, whose values were a function of time.

## What held

| Trial | Result |
|---|---|
| Three bearings warm for ten minutes, under `above 30 for 3 min`. The link is down for 10.5 min. One leader is killed at an onset, and another at a peak | Onsets, ends, worst and latest values, 231 points and 33 events equal what was sent. So do all 165,781 samples of 84 snapshots |
| A fan, which no rule saves, stops 15 s before each onset | Found each time, and ranked first on the page that was opened |
| Fifteen rules of other forms: levels, groups, counts, codes, silences, gates, and an edit and a removal in mid-fault | Their onsets, ends and worst values agree with the script |
| A dip of 90 s raises 804 alerts | One onset and one end between them |
| The budget is lowered below the day's spending | Onsets, looks and recordings are listed as left out, with that reason |
| Backup and restore, with the link down so that no farm can help | Courses, linked snapshots, events and the budget are the same |
| An edge with no `hold_mb`, on 51 GB free | Its log may take 21 GB |
| `experiments/planted-causes`, seeds 4101 to 4103 | 91% each. The kite has 74 to 76%, and two more recordings 85 to 89% |

The 3% of `site`'s processor time was not measured.

## What didn't

- **`at most every` recorded minutes in which the test was not met.** It went by the hidden alert, which stays active through a silence and until its `clear`. A turbine whose power was silent got three "healthy" minutes without it, and with `7 days` one of those would have cost the week. The ledger knows no values, so the task's edge now reads that moment from the log first (`course/repeat.go`). It asks for 30 s of a `for` at most, since the log may lack all of a long one.
- **The manual's own rule for healthy minutes was questioned,** with "This would alert on 12 of 12 turbines right now".
- `snapshot list` stopped at 50 without a word, and a rule's page gave no count of its recordings.
- The checker crashed on seed 620000222, when a rule that records listed an ambiguous span.

Left as they are:

- A rule that passes half of the budget is refused when it is started, and not as it is typed.
- The `end` of `3 times in 2 min` is when the count falls, which was 78 s after the last time.
- An alert is "judged without some input" for a hole anywhere in its warm-up, also one that ends minutes before its onset.
- A code above 16,777,216 is exact in events and snapshots, and rounded in a trend's `max`.

## Changed checks

| Check | Verdict |
|---|---|
| The link's bytes count linked snapshots | Was **looser.** It allowed for all that any linked snapshot asked for, whether or not that had been sent or any alert had it, and compared none of their samples. It now allows for what their downloads have, and holds that against what was sent. [A second reader](changed-checks.md#those-three-repairs-and-that-of-the-links-bytes) agreed |
| `hasOnlyResends`, in `checkHoles` | As strict. Any two different samples within three quarters of a step end the exemption, and a batch gateway never has it |
| A course's points, for seed 620000035 | Was **too wide.** It excused a whole step that only touched the pause. Now every tested value of the step must lie in it |
| `flow`: `wantConfirmed` in two tests of turns | Was **looser:** a withdrawal on the way passed. Both have exact histories again |
| `flow`: reviews leave the processor to input that is still coming | The first test still holds, and is back. The second took waiting for work, and now gives 38 s of 90, against 22. Its successor counts processors, which is what matters |
| `flow`: a takeover reads few large steps at once | It still holds, since equal fetches are shared, and is back under that name. **No test bounds how many different channels are fetched at once** |
| `flow`: `IsHeldUp`, and the lines that ended rereads | Gone with their mechanisms. The deadlines of `urgency_test.go` are the same |
