# conn-15: the Go client ignores an import that makes a sensor report on change

**Found by** an independent test of the clients and connectors.

**How it showed.** The door was never restated, so a gated rule missed its alert.

**Cause.** The client read that flag only when the program looked the sensor up.

**Fix.** After a flush, it follows a kind whose name, unit and tags are the same and whose flag is not, to its new id. It then restates the last value that was added.

**Tests.** `TestASensorThatComesToReportOnChangeIsRestated`, in `client`.
