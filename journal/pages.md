# Pages that open a 90,000-stream snapshot as fast as a small one

The goal was a first plot within 1 s and a zoom within 200 ms, for a lone alert and for a whole-farm storm alike.
At about 60 ns a sample, decoding the storm's 107 million samples takes over 6 s, so nothing on the way to a plot may depend on the snapshot's size.

## Thinning on the server

Each plot asks for its own streams over the span in view, and gets a few real samples for each pixel. The alternative, downloading the snapshot and thinning in the browser, was ruled out by the sum above and not built.

- A saved revision opens without reading a sample. One that is still collecting has to be checked first, so the plot route checks a scope cut down to the groups that it draws.
  On the storm while collecting, one plot took 5 ms, and the whole status 155 ms.
- A bucket keeps its lowest, highest and last sample. Without the last, a switch that pulses inside one bucket is drawn as staying on.
- A bucket keeps its first and its last break. With only the first, an unknown value just before a long gap would let a line cross the gap.
  A randomised test checks that every point is a real sample, that every sample lies within what is drawn near it, and that no line longer than a bucket crosses a gap.
- There is no cache. Zooms met the goal without one.

uPlot wants all lines of a plot to share their times, and thinned streams don't. It draws the axes, cursor and selection, and our own hook draws the lines.

## Figures

`npm run bench`: 90 turbines, 10 edges, a 4 Mbps link; 6,030 alerts and 90,000 streams in the storm. Headless Chromium with no GPU at 1440×900, and an empty cache each round.
A zoom ends when every plot in sight has drawn its new samples. The range is over the medians of four zooms: in and out, at the top and at the vibration plots.
The 32 cores were shared with other work, at load averages of about 25 to 80. Medians are of 3 rounds for the storm while it was collecting, and otherwise of 5.

| | First plot | Overview | Zoom | Worst zoom |
|---|---|---|---|---|
| Lone alert, saved | 501 ms | | 76-114 ms | 128 ms |
| Storm, saved | 474 ms | 681 ms | 75-110 ms | 126 ms |
| Storm, collecting, first try | 1,039 ms | 1,394 ms | 244-416 ms | 694 ms |
| Storm, collecting, after the fix | 667 ms | 874 ms | 83-128 ms | 163 ms |
| Storm at the farm, first try | 1,675 ms | 1,907 ms | 202-1,107 ms | 1,172 ms |
| At the farm after the fix, link down, but only 12 turbines and 3 edges | 398 ms | | 130-810 ms | 911 ms |

**Collecting was slow in the browser, not the server.** The zoom lived at the top of the page, so each one drew the status again, which counted 57,000 missing streams by making a string for each.
The zoom now lives with the plots, and the list of spans is worked out only when it is opened. The second row for collecting was measured later in the same upload, with fewer streams missing.

**The farm was slow in the server.** An edge keeps no summaries, so it decodes whatever it checks. Checking only the alert's own turbine was meant to be enough, but took 0.78 s on every poll, on a machine with two cores that is busy alerting.
For a large snapshot it now checks only the causes, and the page says how many streams it has not counted.
Zooming the vibration plots at a farm took 461-810 ms. Each request fetches its groups twice, once to check them and once to read them, and each fetch ran the link's codec, in turn with the upload's encoding.
The farm's own pages now get plain zstd. With 12 turbines and the link down, the medians of three sets of three rounds went from 344-360 ms to 179-206 ms zooming in, and from 201-224 ms to 201-220 ms zooming out.
At full size during the upload they were 281 and 159 ms, against 240 and 167 ms at headquarters in the same run; 16 vibration streams took the edge 64-115 ms.
The browser shared six cores with the cluster, at load averages of 60 to 120, and every other zoom took about 200 ms too.
On eight cores, still shared, three full-size clusters gave 97, 95 and 89 ms zooming in and 111, 111 and 127 ms zooming out, with no change to the pages or the plot route. A request mostly took 10-60 ms.
So the 281 ms was the machine's load, and the second fetch was left in.

**A wrong guess.** The 16 vibration lines are a solid zigzag, and we expected filled pixel columns to be far quicker than stroking it. A repaint took a median of 33 ms against 38 ms, and the see-through fill was fainter at the peaks. The line stayed.

## Floods

Folding by snapshot would hide an unrelated critical alert that falls within a storm's second, since it shares the snapshot. So a row folds only a rule that floods by itself: more than ten alerts on a farm, each within a minute of the last.
The list fetches pages until it has a screenful of rows, not of alerts, and fetches active alerts separately so that an old one never drops off. With the storm in it, the list showed in 532 ms (one run).

## What testing and screenshots found

- A plot of only streams outside the snapshot left an empty scope, and checking it panicked.
- A flood clears about 12 s after a grid dip, and its row then moves to another list. Dialogs belonged to the row and would have gone with it, half typed. They now belong to the frame, and act on the alerts that there were when they opened.
- The first browser test waited for "Complete" and got "Partial". The page was right: the simulated turbines had started 14 s before the alert.
- CodeMirror styles itself with a `<style>` element, which the content security policy forbids. In a shadow root it uses a constructed style sheet, so the policy needs no nonce.
  Inserting text over a coloured selection still logs a blocked inline style, with no visible effect.
- A time axis under each of 21 plots was noise, and its labels ran into those of the y axis. There is now one ruler, which stays at the top.

## The legend

It used to read the thinned points in view. Zoomed to before the alert, the last of those was the sample just past the right edge: 82 °C for an alert at 115 °C. At full width it was a bucket's lowest, highest or last sample, and so usually a neighbour.

- Keeping the alert's sample among the thinned points would have mended only views that contain the alert.
- A second request for each plot would have doubled the requests before the first plot. So each series carries `at_alert`, found in samples that are decoded anyway.
- The cursor can be anywhere, so it does ask, for the plots in sight, once it has rested for 120 ms. Until then its values are in italics.

Both mean the last sample at or before the time, as a rule does. The nearest sample, used before, could be one from after the alert.

## Drafts

Asking before a page is left would cover links and closing the tab, but not the Back button, a session that expires or a crash. So typed text goes to the browser's storage at once, under the account's name, and nothing asks.
The cost is that a person may take a draft for a saved rule, so it is tagged, and listed above the rules.

A draft holds what it began from. A conflict is then a comparison with what is in force, and needs no state of its own: it shows before Save is pressed, and survives a reload.
Rules compare wording and not versions, because a new catalogue gives every rule a version that nobody wrote. A verdict's draft holds only the touched fields, so a note can't untick somebody's "Never delete".

## Many gaps

A sensor declared at 30 Hz and sent at 10 Hz made 600 lines, because reasons were grouped by wording and each gap's wording has its sequence numbers. They are now grouped by reason when there are over three wordings.
The rate is counted from the samples. The spacing of the gaps would give it only when one sample lies between them. With a real gateway and two such sensors, 1,200 lines became three.

## Connections

Only the Alerts page holds the live feed; the others poll. Over plain HTTP a browser allows six connections to a host, so six open snapshots would otherwise have stalled every tab.
Polls wait at least three times as long as the last answer took. A dead connection is found by silence and not by an error, since a frozen server keeps its sockets open: the test pauses headquarters' process.
