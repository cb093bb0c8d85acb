# wire-7: A pager with `--rule` goes quiet for good after `rules apply --prune`

**Found by** an independent test of the clients and connectors.

- **Steps:** `webhooks add ... --rule 'hot oil'`. Rename the rule in its file, and apply with `--prune`. With `back`, the file is left out of one apply, and is back unchanged in the next. A turbine overheats.
- **Expected:** a page, or a warning from the apply, `webhooks list` or `fleet`.
- **Got:** a critical alert, no page and no warning. With `back` a rule of that very name is running. The list shows only `rule 1`.
- **How often:** 2 of 2 for each form.
- **Cause:** the filter holds an id. `web/webhooks.go: setFilter` "refuses a filter that could never match" only when it is added.

**Open.** No fix is in force.
