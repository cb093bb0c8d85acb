# seed-86566010: alerts reach headquarters late as a paused machine wakes

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** One of three machines of headquarters is paused for 22 s, and another has had its disk emptied. Alerts of 2 s before the first one wakes arrive 2.7 s late. Every answer is right.

Seed 87066004 shows two alerts 0.8 s late at the farm, after starved edges recover.

**Open.** Neither was traced. The seed is an expected failure.
