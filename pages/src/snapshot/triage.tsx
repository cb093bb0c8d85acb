// The verdict under the headline, and working through a search's alerts one by one.
import type { VNode } from "preact";
import { useLayoutEffect } from "preact/hooks";
import { addressOf, currentSearch } from "../alerts/address";
import type { Search } from "../alerts/live";
import { useReview, verdicts } from "../alerts/review";
import { call, query } from "../lib/api";
import { Problem, useAction } from "../lib/parts";
import { go } from "../lib/router";
import { useSite } from "../lib/site";
import type { Alert, AlertPage } from "../lib/types";
import { when } from "../lib/words";

/** Goes back in time. A search for those with no verdict then begins again with the newest. */
async function following(alert: Alert, search: Search): Promise<Alert | undefined> {
  const find = async (before?: string): Promise<Alert | undefined> =>
    (await call<AlertPage>("GET", `/alerts${query({ ...search, before, limit: 2 })}`)).alerts.find((a) => a.id !== alert.id);
  return (await find(alert.id)) ?? (search.verdict === "none" ? find() : undefined);
}

/** Keys that are pressed outside any box or dialog. Control with Enter works in the verdict's note too. */
function useKeys(actions: Record<string, () => void>): void {
  useLayoutEffect(() => {
    const pressed = (e: KeyboardEvent): void => {
      const target = e.target as Element;
      const isSending = e.key === "Enter" && (e.ctrlKey || e.metaKey) && !!target.closest("#verdict");
      const isTaken = e.ctrlKey || e.metaKey || e.altKey || target.closest("input:not([type=radio], [type=checkbox]), textarea, select");
      const action = isSending ? actions.n : !isTaken && actions[e.key.toLowerCase()];
      if (!action || e.repeat || document.querySelector("dialog[open]")) return;
      e.preventDefault();
      action();
    };
    addEventListener("keydown", pressed);
    return () => removeEventListener("keydown", pressed);
  });
}

export function Triage({ alert, saved }: { alert: Alert; saved(): void }): VNode {
  const { operates } = useSite();
  const { busy, error, run, submit } = useAction();
  const { fields, unsaved, ready, choose, save } = useReview([alert], saved);
  const { review } = alert, search = currentSearch(), isSearching = !!query(search);
  const saves = operates && unsaved, canGoOn = !busy && !alert.by_hand && (!saves || ready);
  const goOn = (): void => void (canGoOn && run(async () => {
    const from = location.pathname;
    if (saves) await save();
    const next = await following(alert, isSearching ? search : { verdict: "none" });
    const why = !isSearching ? "every other alert has a verdict" : `the search has no ${search.verdict === "none" ? "other" : "older"} alert`;
    if (!next) throw new Error(saves ? `saved, and ${why}` : why);
    if (location.pathname === from) go(addressOf(next));
  }));
  const choices = ["", ...verdicts].map((verdict, key) => [key, () => operates && !busy && choose(verdict)]);
  useKeys({ ...Object.fromEntries(choices), s: () => saves && ready && !busy && run(save), n: goOn });
  return (
    <form class="card triage" id="verdict" onSubmit={submit(save)}>
      <fieldset disabled={!operates}>{fields}</fieldset>
      <div class="buttons">
        {operates && <button disabled={busy || !ready} aria-keyshortcuts="S">Save verdict</button>}
        {!alert.by_hand && (
          <button type="button" class={saves ? "primary" : ""} disabled={!canGoOn} aria-keyshortcuts="N" onClick={goOn}>
            {saves ? "Save and next" : isSearching ? "Next in the search" : "Next with no verdict"}
          </button>
        )}
      </div>
      <Problem error={error} />
      <p class="buttons quiet">
        {isSearching && <a href={`/alerts${query(search)}`}>Back to the search</a>}
        {review && <span>Saved by {review.by} at {when(review.at)} UTC</span>}
        {review?.verdict && review.verdict_by !== review.by && <span>The verdict is by {review.verdict_by}</span>}
        {review?.note && review.note_by !== review.by && <span>The note is by {review.note_by}</span>}
        {operates && <span class="keys">Keys: <kbd>0</kbd> to <kbd>4</kbd> choose, <kbd>S</kbd> saves{!alert.by_hand && <>, <kbd>N</kbd> saves and goes on</>}</span>}
      </p>
    </form>
  );
}
