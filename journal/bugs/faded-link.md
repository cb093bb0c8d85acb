# faded-link: a small record takes over 2 s on a faded link

**Found by** `TestByHandGivesWayToAlerts`, in 3 of 72 runs. On a link of 20 kbit/s, with six snapshots by hand waiting, an alert's record was not complete 2 s after its window.

**Cause.** The first guess was a packet that was lost, or queued for a snapshot by hand. A trace showed neither. The pieces before the last had 6.5 s of samples, and left 1.5 s before the window's end.
With their repairs they took over 2 s, so the last pieces waited for them. With that mended, about one run in 200 still failed: the farm's health had gone just ahead of those.

**Fix.** Under 64 kbit/s, those pieces leave a second sooner, and a report of health waits for a window's end.

**Cost.** On such a link, that report can be 3 s late.

**Test.** The story has its 2 s again. It passed 720 runs of 720. In 120 of them the record was timed: the median was 1.1 s, and the slowest 1.64 s.
