# seed-23066078: a record lists no gap where one sample is missing, as an edge joins

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** A line gateway sends every 0.1 s, and an edge is added at 52.557 s. A partial first record goes from 52.464 to 52.663 s with consecutive numbers, and lists no gap there.

**Open.** It was not traced, or tried on earlier code. The seed is an expected failure.
