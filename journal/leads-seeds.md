# The sweeps of release 0.5.0, and their leads

| Commit | Seeds | Count | Late only | Wrong |
|---|---|---:|---:|---:|
| 62804fc7 | From 74,000,000: any kind of story | 1,000 | 0 | 2 |
| c00299de | From 71,320,000: wrong clocks | 600 | 5 | 8 |
| d60511a1 | From 72,010,000: the same, with new credentials | 400 | 3 | 17 |
| 18e40990 | From 21,900,000, 23,900,000, 24,900,000, 925,900,000 and 260,000 | 600 | 0 | 2 |
| 0ca607be | From 71,321,000 | 400 | 3 | 4 |
| 787f369d | From 74,001,000 | 500 | 2 | 1 |
| 2ede286e | From 72,011,000 | 300 | 2 | 4 |
| 1360546c | From 74,002,000 | 500 | 1 | 0 |
| 55cb7d64 | From 71,322,000 | 300 | 0 | 1 |
| 51f04338, with all the fixes below | From 71,323,000 and 74,003,000 | 300 | 1 | 1 |
| All | | 4,900 | 17 | 40 |

Eight runs of the fourth sweep were killed when the computer ran out of memory. They passed on a later commit, and are counted so.
Late ones were not traced, but for 74001105. Most of those that were read have a clock that steps back ([clock-11](bugs/clock-11.md)).

| Called wrong | Cause | State |
|---|---|---|
| 74000784, 71320279 | [A span of a snapshot by hand crossed again](bugs/seed-74000784.md) | Mended |
| 74000408, 71320499, 24900064, 260088, 74001254, 72011183 | [Two leaders send the same samples](bugs/seed-74000408.md) | Open |
| [71320160](bugs/seed-71320160.md), [71320161](bugs/seed-71320161.md), [71320198](bugs/seed-71320198.md), [71320226](bugs/seed-71320226.md), [71320281](bugs/seed-71320281.md), [71320389](bugs/seed-71320389.md), [72010128](bugs/seed-72010128.md), [72010349](bugs/seed-72010349.md), [71321321](bugs/seed-71321321.md), [72011164](bugs/seed-72011164.md) | One each | Mended |
| 72010304, 72010375 | [A resend under a new name](bugs/seed-72010304.md) | Mended |
| Twelve from 72,010,000 | The check knew no cause for `gateway_changed` | The check is mended |
| 71321201 | [One edge's restart passes for the farm's](bugs/seed-71321201.md) | Open |
| [72011198](bugs/seed-72011198.md), [72011202](bugs/seed-72011202.md), [71323058](bugs/seed-71323058.md) | One each | Open |
| 71322074 | A span is sent again, in a story with a frozen edge | Not traced |
| 72010213 | A dead gateway's silence is `edges_away`. An edge that had been deaf then is gone for good, and by the code may have heard it | The check doesn't allow for that |
| 71321117 | The story ended 0.7 s before a revision whose pause had doubled to 30 s. It passes if it goes on | The same |
| 71321314 | The deputy sent its copy of a span that headquarters had said differs. The check remembers that only for one connection | The same |

## Leads

| Lead | Outcome |
|---|---|
| 71310543 and 71310800 | On 76032ac1 they resend a span 0.2 to 0.3 s after its acknowledgement, as [seed-74000784](bugs/seed-74000784.md) did. They were not traced further |
| 71310547 and 71310957 | On 76032ac1 alerts name input as missing that the farm has, as in [seed-32000253](bugs/seed-32000253.md). They were not traced further |
| 71310062 | On 76032ac1 a record keeps 75 ms as `not_arrived`. It was not traced. One order in five now has an alert 1 s late |
| 72000005 | It passes on 76032ac1 |
| All six, and 93000311, 71003214 and 71310986 | No wrong answer in five orders each, after the fixes above |
| 32000253 is late in some orders | In two of five. In the one that was traced, the episode is shown in time, at a stamp from after the step back. It gets its true time when the backlog has moved, which takes 6 s on that seed's disks: [clock-11](bugs/clock-11.md) |
| 32000253 lost a sample on 5a0f4446 | [Mended](bugs/seed-32000253.md#a-lost-twin) |
| 74001105 | A flapping sensor's alert comes 9 s late. Its samples fell into two failovers, and the quorum went 4 s later. It is raised as that returns, as in [K58](bugs/K58.md) |
| `TestNewsIsNeverTooNarrow` fails at story 93 | Mended, with two more: [series-drawn](bugs/series-drawn.md) |
| The small `chaos` dates silences wrongly under load | Not reproduced. In the failed run whose times can be worked out, the silence counts from 1.3 s after the death, with gateways up to 4 s behind, which is right if the last batch came that late. Its record was not kept. Six runs shared two cores in pairs. Two were plain, and in four the generator or all edges were stopped around the death, for 0.9 or over 2 s at a time. Only the long stops of all edges changed a date: the farm was then deaf, counted afresh as it should, and said `farm_down`, which the failed runs did not |
