# peers-26: `Scale factor` is passed over

**Found by** an independent test of the product against other makers' programs.

- **What happens.** The oil reads 613 °C, and the import says nothing. `Byte order` goes the same way.
- **Cause.** `catalog/sensors.go`: the columns' list has no other names for `scale` and `word order`, and none that is ignored is named.
- **Right.** List the ignored columns, as `trends import` does.

**Open.** No fix is in force.
