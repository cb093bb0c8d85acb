# feed-flicker: a returning edge's feed takes a confirmed alert back to provisional for a moment

**Found by** an independent check of clients' records, on four alerts in two runs: after a power cut, and after a pause.

**How it shows.** The feed has confirmed, provisional and confirmed within 0.1 s. It says meanwhile that the edge is out of touch, or still catching up.

**Open.** It was not traced. No fix was tried, and it has no test.
