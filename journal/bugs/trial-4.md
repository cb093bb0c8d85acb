# trial-4: `rules why` forgets how long a fault has stood

**Found by** an independent trial from the manual alone.

**Cause.** A task counts from the input that it has read again.

**Fix.** A time that began within the task's warm-up is given as "at least", for limits, codes, `stuck` and `silent`.

**Test.** `limits.txt` among the scripts of `rule/stage`.
