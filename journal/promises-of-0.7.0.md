# Promises of 0.7.0

A review of 0.6.0 listed the promises that had got weaker since 0.5.0 (W), where the manual promised less than the project had first set out to (X), and where its pages contradicted each other (Y).
A model that wrote none of the fixes read today's manual against that list. It read the code only for the sentences that it changed, which are marked †. It tried none of these rows on real processes.

## Weaker in 0.6.0

| Verdict | Row | Today |
|---|---|---|
| Restored | W41 | The limit on a fast clock's backlog is gone |
| Truer, or users gain | W33, W35, W36, W37 | The farm no longer guesses at an alias, a quality of 0, a retained value or a new token's gateway. One declaration brings each back. Earlier credentials still guess, with marks |
| | W39, W40 | `below_rate` and `not_dated` say what is so, where a record was wrong |
| | W43, W55 | A power curve across a hole, and a code's mean, were not true values |
| | W44 | Made samples give way to the server's own, and `on change` lets a site choose |
| | W48 | An admin's offset mends the past too, and `--from-now` is the old way |
| | W49 | A refusal sends a gateway to a better edge, and loses nothing |
| | W50 | A 32nd more bytes buy a picture that outlasts a failure |
| | W54† | The log reaches further. The manual now says that copying a full one takes hours |
| A true limit | W30 | Nothing shows that a birth is missing |
| | W32 | Nobody knows what a parted edge has heard, and an id is made from its alert's time |
| | W34 | Data with no timestamp is now marked. With the next number, and a birth that never comes, only the source knows |
| | W38 | Rounded times can't tell a copy from a return, and the record says so |
| | W45 | The device has one queue |
| Still weaker | W31 | A shown alert can vanish if its disk takes over 200 ms and then loses power. It is listed as a limit, but promise 7 would allow a longer wait than that. Only the known issues have it |
| | W42 | A limit beside a `silent` test is up to 1.75 s late, where the table of faults says "On time". It is a known issue |
| | W46 | A public mail server needs a trusted certificate again. A private one with no password doesn't |
| | W47 | Nothing says that one release gives the same data files each time. Signatures prove origin, which is another thing |
| | W51 | No backlog is promised a share |
| | W56 | Alerts after a blackout took 4 to 38 s, against 3 s. It is a known issue |
| | W57 | Of its 13 issues, six have left the list, four are listed as limits, and three are open |

## Gone from the manual

| Verdict | Row | Today |
|---|---|---|
| Restored | W58†, W59†, W60† | A rule that panics stops alone. The longest snapshot has 20 s of alerts. A join code goes only to its own fleet |
| Truer | W62 | A stream has the value that stood at its start only if that was known. `fleet sensors` lists refusals, and a will holds until the next report |
| | W65 | The manual promises the effect, that a slow recipient or a refused message delays no other, and not the means |
| Still missing, in part | W61 | The deputy's times, and the delay in a fade after a rest. The manual has only the 2 s of a deep fade |
| | W63† | An import's 50 faults are back. That an offer names every change, that `fleet sensors` shows both connections, and that a cut-off edge's value is added, are not |
| | W64† | "Active when last heard" is back, and the API's page has the refused undo. `doctor`'s checks, a repeated backup's check and three of the pages' marks are not |

## Less than was first promised

| Verdict | Row | Today |
|---|---|---|
| Truer, or users gain | X4, X5 | A rebuilt seal is marked, and a revision only makes a record more right |
| | X19, X33 | The further reasons are the real ones. But see Y2 |
| | X26 | Markers still decide what a snapshot has. Sending them again is what outlasts a failure |
| A true limit | X2, X17, X18, X25, X32 | The source gives no number, time or birth that could tell. Events could still carry a doubtful clock's mark, and don't |
| | X3, X12, X13, X15, X22 | Every copy is gone, or a disk or a majority is too small |
| | X34 | As W32 |
| | X8 | The queue is the modem's |
| | X9 | The input is on edges that are away, or there is no second disk |
| Still weaker | X1 | The known issues have about 70 entries, from 43. Seventeen are of lost data or wrong answers, from three |
| | X6, X7, X31 | Floods, a failed edge and backlogs cost over 1 s. Promise 7 names backlogs and bounded memory again, and the known issues break it |
| | X10, X11 | A second snapshot id after a disk image, and W31. An alert whose every disk is lost is a true limit |
| | X14 | Late input is not judged 24 hours after a rule's change, nor before the alerts that a farm remembers. Both are declared. A silence may now also be `unjudged` while its gateway is held back |
| | X16 | Data by alias is dropped after a day. The rest are true limits |
| | X20 | A record can be partial though the bytes would fit: two minutes early in a flood, or as `not_dated` |
| | X21 | Triggering streams only "go first" |
| | X23, X24 | A long hold's onset, and the related streams of an alert about a whole farm, are not saved by default |
| | X27 | The eleventh code in 10 s doesn't ring, and a confirmed alert outlasts a doubt of its value |
| | X29 | A deposed leader's repeats are mended. Ends still take every link, and a snapshot by hand's samples can cross twice in a backlog |
| | X30 | With a link down, metrics repeat that farm's last figures. A dead gateway with no signs of life is a true limit, which coverage states |
| | X35 | The fleet has run at 22.7 M samples/s, and not at 25 M. That was 0.6.0 |

## Contradictions

| Verdict | Row | Today |
|---|---|---|
| None | Y1 | The offset is for what follows, and on a stated condition "also" for what is kept |
| | Y10 | Edges of 0.6.0 and 0.7.0 work together, and the runbook has a row for earlier ones |
| Mended | Y6† | A switch is silent after 6 s with no restatement, or once the farm has it as unknown |
| | Y7†, Y11†, Y12†, Y13†, Y14†, Y16† | Restating is once a second. A corrected clock, an uncertain sample, copies beyond the cap, an HQ that can't sign and the log's reach are said alike on each page |
| | Y15† | The table of faults says that the simulation enforces its times, and that real machines miss some |
| Still there | Y2 | Promise 4 has three excuses for a gap. `edges_away` with a quorum and `not_dated` are none of them, though a later revision may fill those |
| | Y3, Y4 | "Never disappears" and "lacks nothing" each have an exception, under Limits and in the snapshots' page |

Those three were left, since the only mend in words is a weaker promise.

The manual also lacked two things about a gateway that is held back, and has them now†: coverage lists that time, and a silence doesn't count from before a sample that it brings meanwhile.
