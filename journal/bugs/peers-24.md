# peers-24: a file's line with its time zone is passed over

An independent test with other makers' files and programs found it. `# Time zone: Europe/Stockholm` was read as UTC.

**Cause.** Only the times' heading was read for a zone.

**Fix.** Such a line comes after the heading, and before `--zone`. One that leaves summer time open, such as CET, asks for `--zone`. This holds for `replay` too.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.
