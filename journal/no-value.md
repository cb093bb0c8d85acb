# Marks for "no value"

## The problem

Modbus has no quality, so makers send 0x8000, 0xFFFF or -9999 for a broken probe, and gateways pass those on, scaled. One cleared an overheat as "recovered" ([field-2](bugs/field-2.md)).

## What counts as a mark

| Option | Verdict |
|---|---|
| Anything outside the declared range | No. A true 230 °C on a probe declared to 200 must ring |
| Anything outside by over a tenth, as `trends import` has it | No, for the same reason. An import can list what it leaves out, and an edge can't ask |
| Only marks that the row names | Right, but not safe by default |
| **The usual marks where the range rules them out, and any that the row names** | Chosen |

327.67 is a mark for a probe of -50 to 200, and a reading for one of -50 to 300. An int16's 0xFFFF is -0.1, which a healthy probe gives, so it counts only if named.
A true value that passes through a mark, far outside its range, loses that one sample to bad quality.

## Where it is flagged

| Option | Verdict |
|---|---|
| In each protocol's decoder | Five places |
| In the rules and trends, as they read | A later import would change what a logged sample means, and so what a seal stands for |
| **Before the log: once for batches, and once for all other protocols** | Chosen. The value is kept as it came |

A sample in range costs three comparisons, and a batch is copied only if it has a mark. A wrong guess was that samples out of range are too rare to matter:
each searched 85 marks, which was 18 to 24% of `BenchmarkDecodeSparkplug`'s profile. A table by a value's leading bits brought that to 3%. Both profiles are of a busy machine.
