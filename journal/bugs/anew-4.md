# anew-4: A title line with "UTC" in it silently overrides `--zone`, and trends are stored one or two hours off

**Found by** an independent test of the latest fixes.

- **0.4.0:** no. A regression of 587ac267.
- **Steps:** `trends import f.csv --zone Europe/Berlin`, of local July times, under `# Time zone: CET (UTC+01:00)`. Also `UTC+01:00 Amsterdam Berlin`, `local time (UTC+1 / UTC+2 in summer)` and `local (not UTC)`.
- **Expected:** 12:00 is 10:00Z, as in 0.4.0, or a word that `--zone` is not used.
- **Got:** 11:00Z (12:00Z for the last), with status 0 and no such word.
- **How often:** 4 of 4 titles.
- **Cause:** csvfile/zone.go `findZone` puts the title before the option, and `windowsZone` knows only "(UTC+01:00) City". `replay` shares the code. Refuse where the two disagree.

**Open.** No fix has been tried.
