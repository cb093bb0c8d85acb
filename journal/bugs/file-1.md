# file-1: NaN spoilt the bounds in a Parquet file, so readers skipped rows

**It showed** as DuckDB finding none of 40 hot rows, in an export that verified.

**Cause.** parquet-go 0.32 did not skip NaN in a dictionary page's bounds.

**Fix.** Its release 0.34.2 does. Turning bounds off was not taken: 0.32 then writes 0 to 0 for every page in the page index, which is as false.

**Test.** `TestParquetBoundsHoldEveryValue`, of the footer and the page index. It fails on 0.32.1.
