# screen-6: Change a limit saves 1,8 as 18

An independent test of the pages in a browser found it. The browser dropped the comma.

**Cause.** The fields were of the type `number`.

**Fix.** They are text, which the rules' own parser reads.

**Test.** `a limit is typed as in a rule, and one number in two units ticks nothing`.
