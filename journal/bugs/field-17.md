# field-17: a Sparkplug template is acknowledged and dropped

**Found by** a test with gateways as sites have them.

**Cause.** A metric with no number was taken for text, which is ignored under an unknown name.

**Fix.** A template's members are read as `TEMPLATE/MEMBER`, at any depth. Data sets, arrays and bytes are refused by name. Definitions and parameters describe a type, and are no samples.

**Tests.** `TestATemplatesMembersAreRead` and `TestWhatHoldsValuesAndIsNotReadIsListedAsRefused`.
