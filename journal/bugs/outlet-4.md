# outlet-4: CSV exports had other numbers than were sent

**Found by** an independent test of the outputs.

**It showed** as an energy counter that ran backwards, and a status word of 2147483648 that was written as 2147483600.

**Cause.** A value is kept as a float32 whenever that loses nothing. Exports and plots took that form to mean that it had been sent as one, and wrote a float32's fewest digits.

**Fix.** Such a value is written exactly if it is whole, has at most 15 digits, or has at most 16 significant bits. Exports are now version 3, and earlier ones verify as they were written. The manual no longer says that the kept width is the one sent.

**Cost.** A float32 that happens to meet that test has all of its digits: 2500.1 is written as 2500.10009765625, which is its value. That is about a quarter of the tenths from 1,000 to 4,000, and none below.

**Left.** A float64 of 16 or more digits that is exactly a float32, such as 96.19999694824219, may be written as 96.2. It is stored just as the float32 96.2 is, for which that text is right, so no export can serve both.
Read as a float32, the text gives it back exactly, and Parquet has every digit. Writing all digits always was not taken: nearly every value from a float32 gateway would have 16 or 17.
Nothing is lost, and [the manual](../../docs/exports.md) states it, so it is no known issue.

**Tests.** `TestANarrowValueIsWrittenAsItWasSent`, `TestCSVKeepsEveryBitOfAStatusWord` and `TestAPlotKeepsEveryBitOfAStatusWord`. The script that found it passes.
