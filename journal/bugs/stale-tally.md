# stale-tally: health counts a message as parked that has been read

**Found by** `TestWhatWaitsInMemoryIsBoundedForAllNodesTogether`, with a message each millisecond. It failed 28 of 137 runs on a busy computer. In each, all 1,808 samples were read, and one or two still counted as parked a minute later.

**Cause,** by reading only. A slip for which the book has no room is tallied on its shelf (`enter` in `mqtt/book.go`). If it is then read by another way, nothing reopens the shelf. The tally would last until the next birth, or a day, and pin the log meanwhile.

**Test.** `TestKnownAFullBooksTallyEnds` is that test whole. The plain one keeps all its other checks, and this one for slow messages. Nobody else has judged that split.
