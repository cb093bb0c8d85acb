# pilot-12: COMTRADE has the wrong rate, and leaves samples out, with times in milliseconds

**Found by** an independent test of the product as a site would first use it.

- **Steps:** Send a 60 Hz sensor with times in milliseconds, as on Sparkplug. Export as COMTRADE.
- **Got:** 58.82 Hz, without 71 of 3,601 samples. At 150 Hz, 429 of 9,001 are left out. The 30 Hz tower recording became 30.303 Hz, with a repeated value every 3.3 s. The `.hdr` does count these.
- **Control:** 50 Hz.
- **Cause:** `spacing` in internal/export/resample.go takes the median step, 17 ms. The spectrum takes the mean, and is right.

**Open.** No fix is in force.
