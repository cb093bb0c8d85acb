# rollout-7: a package such as 0.6.0+fix1 restarted the edges without end

An independent test of the operator's tools found it.

**Cause.** The updater compared releases as text. The launcher ignores what follows a plus, so it took the program for one that had been installed at the site, and dropped it.

**Fix.** The updater refuses a package that the launcher would drop, with the reason. Changing the launcher would not help where an earlier one is installed.

**Test.** `TestARebuildOfTheInstalledReleaseIsRefused`.

**Cost.** None.
