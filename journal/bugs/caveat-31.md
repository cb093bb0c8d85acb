# caveat-31: Fleet's backlog counts samples that the farm doesn't have

**Found by** an independent test of the manual's stated limits. It stayed above zero for minutes on an idle link.

**Cause.** It counted all that HQ had not saved, also the gaps that a snapshot keeps open for a silent source.

**Fix.** It leaves out the gaps of which HQ has been told. One counts again when its samples are listed as late.

**Test.** `TestSamplesThatTheFarmLacksAreNotLeftToUpload`.

**Cost.** None. With the link down nothing has been read yet, and the figure is still an estimate from the declared rates.
