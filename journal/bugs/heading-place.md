# heading-place: a column headed `Time (Berlin)` was read as UTC

**Found by** a reading of the fix for [field-12](field-12.md). Every time of such a history or recording was an hour or two off, and nothing said so.

**Cause.** Headings were searched for the words that name a zone. Each fix had made that list longer, and it could never be whole.

**Fix.** The list is turned round: it has the words that name no zone, and any other word in the heading or its unit needs `--zone`. A word that the list lacks now costs an option, and not a wrong time.
A heading of one unknown word is still the column's name in some language, unless it is a city, looks like `HKT`, or is a compound such as `Sommerzeit`.
An offset beside a city, or with unknown words in brackets, may be only winter's, so that needs `--zone` too.

**Not built.** Taking `Berlin` for Europe/Berlin: loggers write a place both with and without summer time. Lines above the header are free text, so there only what is known to speak of a zone counts.

**Test.** `TestAZoneIsUnderstoodInFullOrAskedFor`.
