# judge-5: A report-on-change value is not tested as its gate opens, so a short gate can miss an alert (also pilot-4)

**Found by** an independent test of rules and trends.

**Steps** (`gate_misses_a_standing_value.py`). The voltage dips for 0.2 s. The state goes from producing to faulted 0.3 s after the dip begins. The breaker stays on.

    read turbine state | only within 10s after grid voltage below 400 | alert if it changes
    read breaker | only within 500ms after grid voltage below 400 | alert if it is on

**Expected:** both alert. The old state stood while the gate was open, and the breaker was on for all of it.

**Got:** neither, if the dip begins 0.1 s past a whole second. Both, if it begins 0.9 s past one. By arithmetic, the first rule misses seven such trips in ten.

**Repeated:** 3 of 3. The control is the other phase.

**Cause.** With no steps, the tests see only samples and each second's restatement (`judge.note`, internal/rule/stage/limit.go). Nothing restates a report-on-change value as a gate opens, as expiry.go does when a `for` runs out.
`codes.take` forgets all from before the opening. docs/stages.md has each of these facts, but doesn't say what comes of them.

**Elsewhere.** `only while`, as in the manual's own `only while wind speed above 5 | warn if it changes`. A `for` on such a value starts up to a second late. A slow sensor waits for its whole interval.

**Open.** A fix with tests is on branch w-rules, not landed: it missed the deadline.
