# conn-1: a comment that begins with a number becomes part of the rule

**Found by** an independent test of the clients and connectors. `alert if above 95 for 2s #30 min` was `ok`, held for 1,802 s, and missed its alert.

**Cause.** A `#` between any word and a number was dropped, for the sake of `turbine #12`. Times that follow one another were then added up.

**Fix.** After a unit, a `#` begins a comment. A time's parts must be in ever smaller units, so `for 10s 20s` is refused.

**Test.** `TestCases`, under "A comment may begin with a number".
