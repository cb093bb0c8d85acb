# outside-7: unzip garbled the names of a case's files

Two independent tests of 0.6.0 found it, the second as engineer-10. The unpacked folder then failed `verify`.

**Cause.** The entries were marked as made on MS-DOS, whose names unzip converts in spite of the flag for UTF-8.

**Fix.** They are marked as made on Unix.

**Test.** `TestACasesFilesAreMarkedSoThatUnzipKeepsTheirNames`.
