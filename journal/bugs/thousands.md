# thousands: the editor offered `2 kW` for `2k`

**Found** as a lead, and confirmed by a case in the language's tests.

**Cause.** `k` was read as kelvin, and `M` as metres. A unit of another quantity is taken for one left over from a copied rule, so the offer kept the number, which was a thousand times too small.

**Fix.** Those two get no offer, and the message asks for the number in full.

**Test.** `TestCases`, in `internal/rule/lang`, with `2k`, `1.5 M` and `1k to 2K`.
