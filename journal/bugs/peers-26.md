# peers-26: a sheet's `Scale factor` is passed over

**Found by** an independent test against stand-in controllers.

**It showed** as oil at 613 °C.

**Cause.** Unknown columns are ignored.

**Fix.** `scale factor`, `multiplier` and `byte order` are read. A register's row with no scale is refused if it fills a column such as `gain`, which multiplies for one maker and divides for another. So is one with `word swap` and no word order. At first either a scale or a word order excused both (anew-5).

**Test.** `TestARegistersCodingIsNeverPassedOver` in `catalog`.
