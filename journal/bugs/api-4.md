# api-4: unknown parameters are ignored

**Found by** an independent test of what leaves the system: `POST /catalog/import?dry_run=true` really imported.

**Cause.** Only handlers that read parameters checked them.

**Fix.** A route refuses any parameter before its handler runs, unless it is declared as reading some.

**Test.** `TestOpenAPIIsTrueOfEveryRoute` sends each route an unknown one. It used to want that ignored, as its way to tell that a route has none. It now wants the refusal, with the list of those that there are.
