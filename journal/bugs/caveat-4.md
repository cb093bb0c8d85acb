# caveat-4: Sparkplug samples that come before a birth are acknowledged and lost

**Found by** a run of the limits that the manual admitted.

**How it showed.** A bridge moved, and sent 30 samples by alias. All were lost if that edge died before the rebirth, or if the rebirth had one more metric.

**Cause.** They waited in one connection's memory, and were read only if the digest of the whole birth was as before.

**Fix.** They are logged on two disks before any answer (`field/parked.go`), and a note in the ledger says where. Any edge that gets the birth reads them. The ledger has a hash of what each alias stood for, so each metric is checked by itself.

**Test.** `TestDataThatComesBeforeItsBirthOutlastsItsEdge` and `TestDataThatComesBeforeItsBirthIsReadOnlyByTheSameAliases`.

**Cost.** About 6 bytes in the ledger for each alias. A metric is still refused if its alias has changed its meaning: the farm may have missed a birth, and then nothing tells whose value it is.

**Not chosen.** Reading the data at once by the last birth. After a missed birth, that gives values to the wrong sensors, and confirms alerts on them. Holding back the PUBACK: a bridge's window then fills, and the birth never comes. QoS 0 has none, either.

**No fix is possible for what is left.** Data by alias 1 comes between a birth in which that is the wind, and one in which it is the power. Either a birth was lost before the data, or a death after it.
A birth begins its numbers anew, and data has no `bdSeq`, so both give the same input. Such a metric is listed among the refusals, and its record is partial. `TestKnownDataOfALostBirthWithOtherAliasesIsKept` is the expected failure.
