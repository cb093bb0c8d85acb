// The verdict under the headline, and working through a search's alerts one by one.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { addressOf, currentSearch } from "../alerts/address";
import type { Search } from "../alerts/live";
import { Reviews, useReview, verdicts } from "../alerts/review";
import { call, query } from "../lib/api";
import { FormDialog, Problem, useAction } from "../lib/parts";
import { go } from "../lib/router";
import { useSite } from "../lib/site";
import type { Alert, AlertPage, Review } from "../lib/types";
import { capital, when } from "../lib/words";
import { dropKeys, handKeysOn, useKeys } from "./keys";

/** Goes back in time. A search for those with no verdict then begins again with the newest. */
async function following(alert: Alert, search: Search): Promise<Pick<Alert, "id"> | undefined> {
  const named = new URLSearchParams(location.search).get("next");
  if (named && /^\w+$/.test(named)) return { id: named };
  const find = async (before?: string): Promise<Alert | undefined> =>
    (await call<AlertPage>("GET", `/alerts${query({ ...search, before, limit: 2 })}`)).alerts.find((a) => a.id !== alert.id);
  return (await find(alert.id)) ?? (search.verdict === "none" ? find() : undefined);
}

/** The page's alert comes anew only after a while, and a key that follows a save must go by what was saved. */
function useSaved(loaded: Alert): [Alert, () => Promise<void>] {
  const [review, setReview] = useState<Review>();
  const fetch = (): Promise<void> => call<Alert>("GET", `/alerts/${loaded.id}`).then((a) => setReview(a.review), () => {}); // The page's own load follows.
  return [review && review.at > (loaded.review?.at ?? "") ? { ...loaded, review } : loaded, fetch];
}

export function Triage({ alert: loaded, saved }: { alert: Alert; saved(): void }): VNode {
  const { operates, showDialog } = useSite();
  const { busy, error, run, submit } = useAction();
  const [alert, fetchSaved] = useSaved(loaded);
  const { fields, unsaved, ready, choose, save } = useReview([alert], () => fetchSaved().then(saved));
  const { review } = alert, search = currentSearch(), isSearching = !!query(search);
  const saves = operates && unsaved, canGoOn = !busy && !alert.by_hand && (!saves || ready);
  const attempt = (action: () => Promise<void>): void => void run(() => action().catch((failure) => {
    dropKeys();
    throw failure;
  }));
  const goOn = (): void => attempt(async () => {
    const from = location.pathname;
    if (saves) await save();
    const next = await following(alert, isSearching ? search : { verdict: "none" });
    const why = !isSearching ? "every other alert has a verdict" : `the search has no ${search.verdict === "none" ? "other" : "older"} alert`;
    if (!next) throw new Error(saves ? `saved, and ${why}` : why);
    if (location.pathname === from) handKeysOn(() => go(addressOf(next)));
  });
  const judge = (verdict: string): void => {
    if (!review?.verdict || review.verdict === verdict) return choose(verdict);
    dropKeys();
    showDialog(
      <FormDialog title="This alert has a verdict" verb={`Choose ${capital(verdict || "undecided")}`} act={async () => choose(verdict)}>
        <Reviews alerts={[alert]} />
      </FormDialog>,
    );
  };
  const areKeysOff = useKeys(!!busy, (key) => {
    if (/\d/.test(key)) return operates && judge(["", ...verdicts][Number(key)]);
    if (saves && !ready) return dropKeys();
    if (key !== "s" && canGoOn) goOn();
    else if (saves) attempt(save);
  });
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
      {areKeysOff && <p class="problem" role="alert">What you typed went into no box, so the keys are off. {operates && "Click the note to write in it. "}Esc turns them on.</p>}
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
