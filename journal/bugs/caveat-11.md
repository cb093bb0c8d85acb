# caveat-11: A rule on trends doesn't judge input that comes over a day late, and doesn't say so

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
