# peers-25: `Power (avg)` beside `Power (max)` names no sensor

An independent test with other makers' files and programs found it. The file was refused.

**Cause.** Names that repeat keep their brackets, and then matched nothing.

**Fix.** A heading that names no sensor is tried without its brackets, which may hold a unit and a word such as `max`.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.
