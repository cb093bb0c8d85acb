# caveat-28: An untimed QoS 2 message counts twice if its first copy was on edges that were away

**Found by** an independent test of the manual's stated limits.

It is [K21](K21.md), found a second time, and is listed under that name. That entry shows why no fix is possible, and has the test.
