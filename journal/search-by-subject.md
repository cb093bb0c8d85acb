# Search by verdict, code, component and words

## The problem

A trial could find no alert by its verdict, code, component or notes. HQ's search races lists, one for each condition, and reads only the rows that the sparsest names.
A condition with no list reads every row. And a row has neither its rule's name nor its sensor's component: those come from the rule's version and its catalogue.

## Options

| Option | Why, or why not |
|---|---|
| A list for each word of each alert | Not built. Every new alert would need its rule when it is stored, and some ten more entries than its twelve, in a storm too. A note of 300 words on a flood of 6,000 would be 1.8 million entries |
| A list for each component | Not built. It needs the catalogue on the same path, and an entry for every alert |
| **Turn words and components into rules** when searching, and race the union of those rules' lists | Chosen. An ordinary alert gets no new entry, and one more byte in each for its kind, which rules out the other kinds of a rule. Older entries lack that byte, and cost a row's read |
| **Lists only for what is rare:** each verdict, each whole value, and one of alerts with notes, whose entries hold the text | Chosen. "No verdict" subtracts the verdicts' lists |

An earlier release's machine keeps none of the new lists, and can leave them wrong. So they are used only once the upgrade is final and every row has been looked at again. Until then the search reads rows.

Counts read rows, since a code needs its rule. They stop at 20,000 by default, and say so.

## Figures

`BenchmarkSearch` with `-alerts 2000000`, on three processors of a machine whose load was 75 to 110: 500 searches a run, by 50 people. They are the same 500 in each run, and the changes below were made after seeing them.

| | p50 | p99 | Slowest |
|---|---|---|---|
| Only the earlier conditions | 2.2 ms | 31 ms | 53 ms |
| With the new ones, as first written; two runs | 6.2, 3.8 ms | 386, 138 ms | 763, 415 ms |
| Short lists sift first; none is opened for fewer candidates than it has lists; a code narrows a word's lists. Three runs | 2.8 to 3.0 ms | 42 to 48 ms | 176 to 221 ms |

The three changes were not timed apart, and the load fell meanwhile. Sifting had been 45% of the profile.
The goal is a p99 of 100 ms among 22 million. Searches with few answers cost in proportion to the archive, and [a later trial](independent-0.6.0-evidence.md#search-in-22-million-alerts) missed it.

## Steps of trends

A dashboard makes its step from its width, so refusing `15m` breaks it at some zooms. Ten-minute rows can't make 15 minutes truthfully, so a step is rounded up, and `step_s` says to what.
