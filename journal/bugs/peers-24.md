# peers-24: Greenbyte's line with the time zone is passed over

**Found by** an independent test of the product against other makers' programs.

- **What happens.** `# Time zone: Europe/Stockholm` is read as UTC, two hours out. `# Time zone: UTC`, which Kelmarsh's files have, is shifted by `--zone Europe/Berlin`. No real file with another zone was seen.
- **Cause.** `base/csvfile/zone.go`: `findZone` reads only the heading.
- **Right.** Use that line, or speak of it.

**Open.** No fix is in force.
