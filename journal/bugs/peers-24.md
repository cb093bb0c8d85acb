# peers-24: a file's line with its time zone is passed over

An independent test with other makers' files and programs found it. `# Time zone: Europe/Stockholm` was read as UTC.

**Cause.** Only the times' heading was read for a zone.

**Fix.** Such a line comes after the heading, and before `--zone`. One that leaves summer time open, such as CET, asks for `--zone`. This holds for `replay` too.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.

The first fix took `CET (UTC+01:00)` for a fixed offset, and put summer an hour out despite `--zone`. An independent test of the fix found that. An offset counts only if it stands alone.
