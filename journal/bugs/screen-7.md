# screen-7: Change a limit skips rules silently

An independent test of the pages in a browser found it. It missed `exceeds 95`, `above 203°F` and `outside 1.5-6`, and ticked `95 bar` beside `95°C`.

**Cause.** The page had a regular expression in place of the parser.

**Fix.** The parser notes where each limit stands, and the page asks `POST /rules/limits` for the new texts. Each limit keeps its unit. If the number is found in several units, none is ticked.

**Test.** `TestALimitIsChangedHoweverItIsWritten`.

It costs one more route. Asking `/rules/check` for each rule would have been thousands of requests, each of which waits for the farms.
A first version read the rules in force, so a rule that somebody had just changed dropped out of the list unnoticed. The page sends the texts that it shows, and such a save is refused.
