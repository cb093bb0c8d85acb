# seed-77966070: the last failures of the release's sweep

**Found by** the last 1,349 of 3,000 new seeds, on the program of f0fe4587. These are the checks' first words for each.

| Seeds | How it shows |
|---|---|
| 77966070, 978066046, 86566069 | A switch's or a sensor's span is wrongly `source_silent` |
| 94066020 | An instant is `not_dated`, though no source had a backlog |
| 78066015 | `without` names 88 s that the farm has |
| 77966059 | A record still lacks a second when its story ends |
| 208505 | An alert is 2.9 s late |
| 63066043 | As [seed-64066043](seed-64066043.md) |
| 87566015, 87566029, 87566080, 87816004, 87816067, 87816072 | Like [seed-87566049](seed-87566049.md) |

**Open.** None was traced. Two are expected failures.
