# seen-3: a silence's page had unbroken plots, and no word of why

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** when a gateway is cut off, and later sends what it kept.

**Cause.** A silence is judged by arrivals, and plots are drawn by the samples' times.

**Fix.** The plot marks the silence. If any of the first 64 inputs has a sample inside it, the page says that they came late.

**Test.** "a silence whose samples came later says so" in `pages/test/handover.test.js`.
