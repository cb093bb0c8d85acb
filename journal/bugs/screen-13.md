# screen-13: the rules page claims a shelf or a trial for a farm that lacks it

An independent test of the pages in a browser found it. With a link down, it said "Shelved on every farm", and "would have raised 0 alerts".

**Cause.** The list's words went by headquarters' state alone.

**Fix.** It names the farms where the rule still rings. A count that lacks a farm's is a bound.

**Test.** `the list claims no shelf and no trial for a farm that has not had them`.
