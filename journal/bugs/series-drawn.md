# series-drawn: three ways in which a switch's value depended on when it was read

**Found by** the properties of `edge/series`, on 1,500 drawn stories where the tests draw 42. Each has several gateways that report one switch.

| Story | Cause | Fix |
|---|---|---|
| 93 | A second gateway repeats an old change, which makes the value known again from 2 s after that arrives. `News` compared only the time around the change. Had the farm held the repeat up for over 2 s, nothing would have been judged again | The span of a report that may uphold a value goes by its arrival |
| 111 | `News` can't take out signs of life that have joined up. No edge asks it about a void, so this never showed | It calls all of a void's span new |
| 426, 1430 | A feed or carry kept the words before the last report to arrive. If that was a resend of an old one, a gateway that had missed a change passed for a witness of the value | It also keeps the words before the newest change |

**Test.** Every property now plays these four stories too.
