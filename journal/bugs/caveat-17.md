# caveat-17: The turbines' OPC UA password goes to a server that an HQ admin names

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
