# caveat-33: `wipe` needs `--lose-data` even after a clean retirement, so that flag guards nothing

**Found by** an independent test of the manual's stated limits.

**Open.** No fix has been tried.
