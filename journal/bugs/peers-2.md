# peers-2: a passing refusal splits a Modbus block for good

**Found by** an independent test against stand-in controllers, and as inlet-9 by another.

**It showed** after 3 s of exception 2. Sixty registers were then read one by one, and under 1,000 of 6,000 samples were taken.

**Cause.** The halves replaced their block.

**Fix.** A block keeps its halves as parts, and is tried again once both answer. If only the whole is refused, that costs one request every 30 s.

**Test.** `TestABlockIsJoinedAgainAfterAPassingRefusal` in `edge/ingest/modbus`.
