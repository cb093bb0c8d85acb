# seed-78066030: a bridged node's samples count as unheard after starvation

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** Edges are starved, with syncs of 200 ms, and a Sparkplug bridge is then cut off for 70 s. First records list 40 s as `source_silent`, though the farm had acknowledged samples of that time. A silence of 60 s is confirmed too early, is withdrawn after the bridge's return, and ends confirmed.

**Open.** It was not traced. The samples may have been parked for a birth. The seed is an expected failure.
