# core-3: a report-on-change sensor blinds a group's `stuck` test, and keeps a passed fault's alert active

**Found by** an independent test of the core.

**Cause.** A restatement never meets `stuck`. Yet for raising it counted as a member that moves, and for clearing as one that is stuck.

**Fix.** An unchanged restatement counts towards "all are stuck", though one member must have sent its value again. It keeps no episode open that another test raised.
To take it for moving would have been simpler, but a sensor that is polled now and then would have rung and cleared at each poll.

A `stuck` rule that reads only report-on-change sensors can't ring unless they repeat a value, so the editor asks about it.

**Tests.** The last two scripts of the stages' `health.txt`, `TestStuckIsQuestionedIfEverySensorReportsOnChange`, and `TestRandomRules`, whose reference was changed with it.
