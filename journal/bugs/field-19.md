# field-19: a renewed site certificate is not served

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** Its files were read only at the start.

**Fix.** They are read again, at most once a second, and the last pair serves while they don't match. A metric and a Prometheus rule warn of its end, and so do that machine's Fleet and `doctor`.

**Test.** `TestARenewedSiteCertificateIsServedOnceItsFilesAreAPair`.
