# peer-1: `drops over 500` rang on a rise

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** as `alert if it drops over 500 kW` being accepted with no question, and run as `above 500 kW`. So were `falls >`, `drops greater than`, and the same in `only while` and `clear`.

**Cause.** "Drops", "falls" and "rises" were skipped as words that add nothing. Only a list of phrases, such as `drops more than`, was caught before that.

**Fix.** Wherever such verbs are skipped, one that leads away from the side that follows it is refused.

**Test.** The last cases of `internal/rule/lang/testdata/cases.txt`.
