# outside-9: an empty file took away all of a farm's settings

An independent test with outside tools found it: a failed `settings show` leaves an empty file.

**Cause.** `settings apply` passed on any text.

**Fix.** It refuses a blank one, and names `settings revert 0`.

**Test.** `TestSettingsAtTheCommandLine`.

**Cost.** A script that applied an empty file on purpose needs `settings revert 0`. The API still takes an empty text.
