# screen-14: a turbine with no early or late values is ranked last

An independent test of the pages in a browser found it. A bearing that warmed by 9 °C had "–".

**Cause.** The change was between the plot's first and last tenth.

**Fix.** It is between those of the turbine's own values.

**Test.** `a turbine with no early values is ranked by those that it has`.
