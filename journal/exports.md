# Exports: how one can be checked, whatever its format

## The problem

An engineer's warranty claim needs "raw values, checksums, every gap explained", and `verify` has to check contiguity and recompute
derived samples with no cluster. But the formats that people open can't carry what that takes. Wide CSV has no sequence numbers,
incarnations or clock offsets. COMTRADE has float32 values and microsecond times, and derived samples are float64.

## Options

Only the last was built, so the first two have no numbers.

1. **A reader for each format, with the rest in the manifest** (sequence ranges, offsets, flags). That is three parsers, a manifest that grows with
   every flicker of quality, and a COMTRADE export whose causes still can't be recomputed once anything is rounded or resampled.
2. **Add our binary download to the zip, and verify that.** Then the file that people read is covered by a checksum and nothing else.
3. **Every zip has the exact samples in Parquet, and CSV and COMTRADE are views of them.** `verify` reads the Parquet, makes each view again and compares checksums.

The third needs one reader, is as strict for every format, and lets `replay` take any export. It has two costs. A CSV export of six simulated turbines
is 32 MB, of which 12 MB is Parquet. And a view's bytes become part of the format: a test pins them to the version.

The unit of work is one turbine at one rate, and it is a file of its own in Parquet too. A zip's entries can't interleave, so a single Parquet file
would have meant decoding everything twice, or holding it. Workers compress and sum their files in memory, and the zip takes them in order.

## Parquet's encoding

One simulated turbine's minute, 1,196,101 samples, with all ten columns. One run each, on a machine that was heavily overloaded, so the speeds are rough.

| Values | Compression | Bytes a sample | M samples per CPU second |
|---|---|---:|---:|
| Plain | zstd | 2.03 | 3.8 |
| Plain | Snappy | 2.81 | 6.7 |
| Byte-stream split | zstd | 2.09 | 5.6 |
| Byte-stream split | Snappy | 2.59 | 6.7 |
| Dictionary | zstd | 1.69 | 8.2 |
| **Dictionary** | **Snappy** | 1.79 | 8.3 |

The first version was plain with zstd. A dictionary is smaller and faster, because a converter has few steps; values with no steps were not measured.
Snappy costs 6% more bytes. It was chosen because our zstd encoders are a pool of eight that HQ's records and messages also use, and an export must not make those wait.
pyarrow and DuckDB both read back a signalling NaN and the two zeros bit for bit, so the dictionary loses nothing.

## Speed

`GOMAXPROCS=12 go test ./internal/export -run - -bench Export`: 9.6 M samples, from compressed pieces in memory. AMD EPYC with 32 cores, shared, at a load average of about 70.

| Workers | Parquet | CSV | COMTRADE |
|---:|---:|---:|---:|
| 1 | 3.9 M/s | 2.7 | 2.7 |
| 6 | 13.5 | 9.9 | 10.2 |

So 10 M samples/s takes about four or five workers, which is an HQ machine of ten cores. In a profile of the first version, decoding the stored pieces was 39% of the export's time.

Against `windsnap up`, with `windsnap export` from start to end, 6.6 M samples took 0.72 to 0.75 s with 8 tables in flight, and 0.51 to 0.65 s with 16 (10 to 13 M/s).
The machine's load fell between those two, so not all of the gain is from that change. A table is not divided among workers, so a turbine with everything at 100 Hz uses one core.

**Acknowledgements.** Six alerts were saved 0.33 to 0.43 s after their windows ended with HQ idle, and six others after 0.35 to 0.46 s while four clients exported without a pause
(23 M samples/s in all, 8 tables in flight each). HQ's peak memory was then 406 MB, against 111 MB before any export. An export of a whole 90-turbine farm was not timed.

A wrong figure on the way: `-cpu 2,12` gave the same speed twice. The benchmark sized its workers outside the sub-benchmark, and after that was fixed the first entry still matched the last.
The table above comes from separate processes.

## Smaller choices

- **Restated rows stay in Parquet.** The API's download drops them. But a rule's gate goes stale after 3 s without them, so an export without them could not be recomputed.
- **`verify` has its own contiguity check.** Reusing `picture`'s would repeat its mistakes, and that one judges silence with data from beyond the window, which an export lacks.
  Ours is exact for evenly spaced streams, and allows three spacings otherwise.
- **The plan is in the manifest, as well as the rule's text.** A later language may read the text differently. If the two disagree, `verify` says so and uses the plan.
- **COMTRADE is FLOAT32 at one rate.** Integers would round every value, and a timestamp for each row would leave sensors with their own clocks as columns of mostly missing values.
- **A formula can start in the middle of a cell.** A spreadsheet that expects semicolons ignores the quotes of a comma file, so `a;=1` is guarded too.
- **Excel gets an empty cell for NaN and infinity,** with the word in the quality column. `-Inf` would be read as a formula.

## What others' readers showed

pyarrow, DuckDB and Python's `csv` give back every sample that was sent. LibreOffice, in English and in German, sees numbers and dates in every cell but the headers,
and no formula in the alerts; a control file shows that it would have run one. Excel itself was not tried.

**python-comtrade reads every time and value back,** but CI does not run that test ([K82](bugs/K82.md)). The layout, the line order and the missing-value marker were checked by reading python-comtrade 0.3.1's source,
and the first lines' limits against an excerpt of a translation of the standard. The other fields' lengths, `NONE` for no unit and the time quality code were not checked against the standard's text.

The tampering tests forge every checksum and count before they expect a catch. What they can't catch is a changed value in a stream that the rule does not read: nothing signs an export.

Exporting after a restart on a newer build also showed a fault elsewhere. One snapshot had alerts from five minutes apart: the edges had skipped ledger entries that they could no longer decode, and gave out old ids again.
