# An independent trial of importing, the scatter and Change a limit

It went by the manual, on real processes: three headquarters machines, and two farms of six turbines and a met mast. A script of its own sent three hours of 1 Hz to one farm by line protocol, and went on live. Each value was a formula, from which the figures were worked out again. The pages ran in Chromium.

## Faults, all mended

| What | Seen |
|---|---|
| [A file that passed its preview stopped half stored](bugs/half-imported.md) | 9,168 of 15,950 values, and a 503 with no cause |
| The preview summed up values that don't stand | Of two for one time, the first stayed in its range, dates and turbines: a highest mean of 3,400 where 49 would be stored. Such files are now read once more |
| A gzip with over 250 MB of text was refused only once that much was read | 59 s. It is now measured first |
| Change a limit misread numbers in names and messages | "Over 1,500" beside 1.5 MW became "Over 1.6", "1,500 kW" stayed, and "over 10:30" became "over 11:30" |
| Two new names could differ only in case | A file of rules could then reach only one of them |

## What held

| Tried | Seen |
|---|---|
| Time zones | 290 days in each of seven zones, stamped at the start and at the end. They include changes at midnight, by half an hour and for Ramadan, and an offset of 5:45. All 41,760 values lay at the right time in each |
| Machines killed during a page's import of 43,200 values | It finished after the loss of the leader or of a follower. With its own machine gone, or both others, the page said so, and a second press finished it. Each machine then had every value right |
| Files as people save them | Of 52 variants, 40 gave the same preview, and four were refused with the cause, such as a turbine written `1.0`. A word for a number and full-width digits were listed as odd lines. The other six had no number in a cell or a column, and lacked only those values |
| Access | The three lower roles were refused, and so was an edge. Another farm's viewer saw neither that farm's scatter nor its alert |
| Size, and text | One byte over 50 MB was refused in 2 s. Markup in a file's name, headings and cells stayed text |
| The scatter | All 119 points lay within 0.001 pixel of the means sent, against power and with the mast on either axis |
| Its ring | It was on the right ten minutes, with the right values, for two live alerts and two on trends: one at its rule's start, and one at a period's end |
| A stored rule with a bare `power above 1.5` | It was renamed, put on trial and applied again with no question, and a catalogue's dry run only listed it. A new text needs `--yes`, as the changelog tells scripts |

## A case's five figures, again

[Those mends](independent-0.6.0-evidence.md#five-untrue-figures-all-mended) all held on new inputs.

| Figure | Seen |
|---|---|
| Sensors that report on change | A setpoint's two steps and a code's pulse were drawn at their times, from end to end. A steady switch had its plot |
| A code's trend | 3130, in a period in which it came and went |
| A gated rule's total | "At most 0.17 h" |
| Holes in the trends | One silent turbine was "not watching". A gate's sensor that was silent on the whole farm was "not known" |
| The peers' median at the alert | Exact in 18 requests, with 3 to 500 buckets, and with a silent peer |

## Left as it is

- A mast's own alert has no link to a scatter. Plotted against a turbine's sensor, it has no ring, and the page says so.
- The preview counts values that windsnap has measured, too. Only the import's answer says how many of those it left.
- A farm of one turbine has no peer's row, so its holes are "not known".
