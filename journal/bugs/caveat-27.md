# caveat-27: The rows that caused an alert on trends are in neither its snapshot nor its export

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
