# peers-22: a --column that matches nothing is ignored

An independent test with other makers' files and programs found it. `--column 'Power (kW)='` left nothing out.

**Cause.** Only the name without its unit was looked up.

**Fix.** The whole heading matches too, and an option that no file has is refused.

**Test.** `TestNoValueIsChangedOrDroppedSilently`.
