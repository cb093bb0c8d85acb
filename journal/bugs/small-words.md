# small-words: small faults of the tools and pages

**Found by** independent tests of the operator's tools, of access and of the pages.

| How it shows | Script |
|---|---|
| An account that is limited to some farms is told the default budget | `limited_account_wrong_budget.py` |
| With no certificate, `verify` passes a case with added data | `verify_passes_added_case_data.py` |
| Ten slow uploads of one account refuse everybody's | `slow_uploads_block_others.py` |
| A plain header's value spoils a bundle's `health.json` | `bundle_health_is_not_json.py` |
| `trends export` refuses epoch times | `trends_export_refuses_epoch.py` |
| Change a limit rewrites equal numbers of a name or message that are not that limit | `new_limit_rewrites_other_numbers.py` |
| The audit log calls a removal of trends an import | `removal_is_audited_as_an_import.py` |
| Two marks for no value with a comma between them are read as one number | None |
| Fleet's words for an upgrade or a change of settings can be stale, and `doctor` says nothing of a stopped upgrade | None |
| A responder of one farm sees the name of another's failing receiver | None |
| Some dialogs refuse every Save after somebody else's, some advice on rules is wrong, and narrow screens cut off buttons | None |

**Open.** No fix has been tried.
