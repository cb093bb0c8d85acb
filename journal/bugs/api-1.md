# api-1: one viewer's downloads run headquarters out of memory

**Found by** an independent test of what leaves the system. Twelve downloads of an hour of eight 100 Hz sensors took 6 GB, and one of four 1,000 Hz sensors over 4.

**Cause.** A sensor's whole text was made at once, for up to 16 sensors ahead, and nothing counted it.

**Fix.** Text is made 8,192 rows at a time. Before it decodes anything, a download or export works out its largest group from the catalogue.
That decides how many groups it has in hand, and above 64 MiB it takes its share of 1 GiB or gets 429. The twelve downloads now take 0.7 GB.

A group was at first still decoded whole, so the largest allowed, 200 M samples of one kind, took several times the 1 GiB that it set aside. A group of over 16 M samples is now read in slices of time, keeping only as many sensors as make 16 M. Downloads, exports and plots all read it that way.

**Measured** on real processes, with headquarters' data capped at 4 GiB. Each snapshot was one kind at 1,000 Hz, of almost 200 M samples that compress well. The figures are its peak resident memory.

| Sensors and window | A whole binary download | Twelve text downloads, for a minute | Each export, for its first minute |
|---|---|---|---|
| 55 for an hour | 404 MB, in 615 s | 490 MB: two ran, and ten got 429 | At most 231 MB |
| 1,024 for 194 s | 422 MB, in 38 s | One ran, and eleven got 429 | At most 240 MB |

For both, three calls of `/extremes` at once took up to 513 MB, and gave 503 at their limit of 30 s. Plots were not measured.

**Cost.** Such a group is decoded once for each part, which is 13 times for the largest in a download, and once for each sensor in a plot. The estimate trusts the declared rates.

**Tests.** `TestAVeryLongGroupIsReadInParts`, `TestLongDownloadsSetTheirMemoryAside` and `TestALongSensorIsSentInSmallParts`.
