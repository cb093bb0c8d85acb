# client-step: a Go client's change just after its clock is put right is dated by the old offset

**Found by** the last check of clients' records, on f0fe4587, in one of three runs with drawn faults. The cores were crowded.

**How it showed.** A gateway on the Go client had a clock that was 30 s fast, and was put right at 96.00 s. Twelve records and downloads have a switch's sample at 66.08 s, with the offset of -30 s. None was sent for that time, and no gap is declared around it.

**Cause.** Not traced. The figures fit a change that was stamped 0.08 s after the step, and corrected by the offset from before it.

**Open.** It was seen once, and was not tried on earlier code. No fix was tried, and it has no test.
