# peers-27: A power curve with over two decimals is refused

**Found by** an independent test of the product against other makers' programs.

- **What happens.** `4=66.6667` "is not a wind speed in m/s and its power in kW".
- **Cause.** `catalog/curve.go`: `curveItem` uses `plainNumber`, which allows two decimals.
- **Right.** Refuse only three, which could be thousands, and say so.

**Open.** No fix is in force.
