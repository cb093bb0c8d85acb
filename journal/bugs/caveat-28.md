# caveat-28: An untimed QoS 2 message counts twice if its first copy was on edges that were away

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
