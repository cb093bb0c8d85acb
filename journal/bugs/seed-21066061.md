# seed-21066061: samples that an edge takes as it is retired stay on one disk

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** An edge of four is retired, with the link down and a gateway that picks an edge for each write. Minutes later, 28 acknowledged samples are on one disk. The one that the check names is of 20 ms before the retirement was proposed. None is lost.

**Open.** It was not traced. The seed is an expected failure.
