# caveat-12: If late samples come after the log has dropped the rest of their ten minutes, the trend has only the larger part

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
