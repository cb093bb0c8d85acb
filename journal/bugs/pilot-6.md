# pilot-6: Trying a text on verdicts calls a fault dropped when its snapshot is too short to show the hold

**Found by** an independent test of the product as a site would first use it.

- **Steps:** `above 95 for 40s` fires on a fault of 45 s. Review it as a real fault. Try the same text, and `above 90 for 40s`.
- **Expected:** `kept`, or `not known`. **Got:** `dropped`, for both. So a false alarm would seem cured by an edit that cures nothing.
- **Control:** `for 20s`.
- **Cause:** `savedSpan` in internal/web/rules/verdicts.go judges any text that is warm by 15 s after the alert. That takes in holds of 30 to 42 s, which the snapshot can't show.
- **Elsewhere:** An edit that lengthens a window into that range, and `times in`.

**Open.** No fix has been tried.
