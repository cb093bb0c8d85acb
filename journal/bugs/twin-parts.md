# twin-parts: a trend row lacks acknowledged samples of a twin

**Found by** an independent test of the core under load and faults, once in five runs.

**How it showed.** With all edges slowed, a twin's rows counted 5,844 of 5,854 samples. Snapshots had them all.

**Cause.** A primary logs only what is new in a twin's entry, and did so under the whole entry's id. Offered again to another primary, the entry left another part under that id. Trends take one copy of each id, and so does a look that moves samples. A unit test shows the two parts. That they caused the short rows is only read.

**Fix.** A taker leaves room after each entry's number, and a part takes a place there by a hash of its data (`log/id.go`).

**What failed.** A tag in the number's high bits. Entries that arrive together go by their numbers, so a story of rounded times then failed in 8 runs of 15.

**Tests.** `TestWhatIsLeftOfATwinsEntryHasAnIDOfItsOwn`, `TestAPartsIDLiesBetweenItsWholesAndTheNext`.

**Cost.** A hash for each entry that is cut. Two different parts of one entry still share an id once in 4,095 times. Entries that 0.6.0 takes keep their ids.
