# link-4: a large piece never crossed

**Found by** independent tests of storage, and between farm and headquarters.

**It showed** at 128 kbit/s as a connection that ended every minute and began the same piece again. With sensors 100 times faster than declared, one piece passed the limit on a message and ended every connection.

**Cause.** A piece had up to 300,000 declared samples, whatever they took and whatever the link. The patience for an acknowledgement ran while bytes were crossing.

**Fix.** The scheduler learns each group's bytes from its pieces, and plans 5 s of the link. A piece of over 10 s, or 1 MiB, is taken again in parts. A source stage reads two minutes first, and stops at about 8 MB of samples. The patience counts only seconds in which the queue doesn't shrink. A group that is dearer than guessed is encoded twice at first, and short pieces compress worse.

**Tests.** `TestPiecesAreShortWhateverTheCatalogueSays`, `TestAMessageMayTakeMinutesToCross` and `TestWrongRatesOnASlowLink`.
