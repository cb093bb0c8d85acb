# Comparing windows of the same time

Two finds had one cause: a mean was held against another that covered other moments.

## Power against its curve ([trial-1](bugs/trial-1.md))

With ten-minute samples, power jumped to each new one, while the wind's mean took ten minutes to follow. A turbine that was exactly on its curve read down to -82%.

| Option | Verdict |
|---|---|
| Count the wind's samples, as power's are | Exact if both have one stamp. Two Modbus blocks are polled 0.2 s apart, and the full error then shows for two ticks, which is an alert |
| That, and no value while the two differ | Restarts every `for` each ten minutes |
| Weigh both by time | Safe against skew. But a curve bends: between 4 and 6 m/s a turbine that is 20% low reads about 10% low, and clears its alert |
| **Both by time, and a slow wind through the curve before the mean** | Chosen. Exact on the curve, and a skew of 0.3 s costs 0.3/600 of a step |

The first three were worked out on paper. The cost is that a step in a slow power now enters the mean over its interval, and not at once.
A wind is slow if the window holds fewer than two of its samples. With more, the curve is applied to the mean, as it is on trends.

### A hole in one of the two

| Option | Verdict |
|---|---|
| Take each mean over the moments that both have | Exact, and done on trends. On samples, the first step would depend on the wind, and need a second window |
| No value after any loss | One bad wind sample in ten minutes would blind the rule for good |
| **No value while the window holds a stretch of over a twentieth of it with only one of them** | Chosen. Three numbers for each turbine, and every other output keeps its bits |

A shorter stretch moves a mean by at most a twentieth of how far it differs from the rest. Scattered ones are not added up, so losses that always fall on gusts would still mislead.

## A day with a hole against whole days ([view-6](bugs/view-6.md))

A window needs half of its periods. With a daily swing of 6 °C, half a day is up to 3.8 °C off, and `change over 14 days` rang two weeks later.

| Option | Verdict |
|---|---|
| Ask for nine tenths of a window | A hole of four days would blind a 30-day window for 26 |
| Work out each peer's window over this turbine's periods | Exact, but turbines times turbines times periods |
| Compare first, and then take the mean | Changes every rule's values, holes or not |
| **Move the window by what the same hole does to the other turbines' median** | Chosen. One more pass, and a whole window keeps its bits |

The median is the farm's even for `compare with neighbours`, since a neighbour's own correction would need its neighbours. So such an alert's causes are the whole farm's rows.
A rule with no peers has nothing to go by. Its mean is that of what was seen, and its alert's `without` names the holes.

Both changes are marked in the rule's plan, so a version from before keeps its alerts and its seals.
