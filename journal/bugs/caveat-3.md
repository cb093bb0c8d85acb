# caveat-3: a record was complete without a sample that its gateway had declared lost

**Found by** a test of the manual's stated limits against the promises.

**It showed** when a batch gateway skipped the number of a switch's last change in a window, or of an irregular sensor's first or last sample.

**Cause.** Only headquarters compared numbers, and it has none from beyond the window.

**Fix.** The lane's primary follows each sensor's numbers as batches arrive (`edge/series/skips.go`). A skip in a time that a snapshot wants, or has had, is listed as late, unless regular times show it anyway. A piece that is read from the log notes the skips across its ends, and headquarters lists those as `sequence_gap`.

**Not chosen.** Waiting for every sensor's next number would add up to a second to each record. So a skip that is declared after the window's end makes a revision, like any word that nothing could have shown sooner.

**Cost.** One more pass over the headers of each batch's runs at its primary, and 32 bytes a sensor. It was not measured.

**Test.** `TestAPieceTellsOfNumbersThatAreSkippedAcrossItsEnds`, `TestAChangeThatIsSkippedAtTheWindowsEndIsListed` and `TestNumbersAreFollowedHoweverSensorsShareRuns`.
