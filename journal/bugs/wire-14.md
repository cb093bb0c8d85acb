# wire-14: removing a component's last sensor stops a Go gateway's other components

**Found by** an independent test of the clients and connectors.

**How it showed.** Nothing was acknowledged any more, and the program got no error.

**Cause.** The edge refused the whole source for one component that the turbine lacked.

**Fix.** A component that the catalogue has had is passed over, if the source has anything else.

**Test.** `TestASourceOutlastsOneOfItsComponents`.

**Cost.** A component of another model is passed over too.
