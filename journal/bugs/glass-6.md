# glass-6: `trends import` stored values that their file marked bad

**Found by** an independent test of what people are shown. A dead probe's zeros were imported from three kinds of file, and a rule on trends rang for them.

| File | Cause | Fix |
|---|---|---|
| `oil temp avg` with `oil temp quality` | A quality was matched with whole headings | It is matched with the sensor's name too |
| `oil temp status` of 192 and 0 | Every small number under `status` passed for a maker's state | A column of bytes that has 192 is OPC Classic's |
| A quality that is 0 throughout, beside another's 192 | Each column was judged alone | One of only zeros goes by the others |

A column whose first 192 comes after its zeros have been taken for good is refused at that line. `replay` reads qualities by the same code.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.

**Cost.** A file that mixes OPC UA's zeros with OPC Classic's numbers has the former's values left out, and counted.
