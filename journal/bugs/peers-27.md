# peers-27: a power curve with over two decimals is refused

An independent test with other makers' files and programs found it. `4=66.6667` was "not a wind speed and its power".

**Cause.** The pattern that keeps out 1.500 allowed two decimals.

**Fix.** Only a power that could have thousands is refused, with that reason. An export writes such a number with a fourth decimal.

**Test.** `TestPowerCurves`.
