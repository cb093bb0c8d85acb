// An engineer's verdict and note, on one alert or on all of a flood.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { useDraft } from "../lib/drafts";
import { Conflict, FormDialog, Tag, Unsaved } from "../lib/parts";
import type { Alert, AlertPage, Review, Time } from "../lib/types";
import { capital, count, when } from "../lib/words";
import { changeAlerts } from "./handling";

export const verdicts = ["real fault", "bad sensor", "bad rule", "test"];
const blank = { verdict: "", note: "", hold: false };
const maxAlerts = 20_000;

type Judgement = typeof blank;

/** Only the fields that were touched, so that a save leaves the others as they are. seen is the time of the newest review when the draft began. */
interface ReviewDraft { changes: Partial<Judgement>; seen?: Time }

const newestOf = (alerts: Alert[]): Review | undefined => alerts.flatMap((a) => a.review ?? []).sort((a, b) => a.at.localeCompare(b.at)).at(-1);

/** The fields on which the alerts agree. */
function agreed(alerts: Alert[]): Partial<Judgement> {
  const [first, ...others] = alerts.map((a) => ({ ...blank, ...a.review }));
  const fields = (["verdict", "note", "hold"] as const).filter((field) => others.every((other) => other[field] === first[field]));
  return Object.fromEntries(fields.map((field) => [field, first[field]]));
}

const judgeOf = (r: Review): string => r.verdict_by ?? r.by;

const Said = ({ review: r }: { review: Review }): VNode => (
  <>
    <Tag tone="busy">{capital(r.verdict || "undecided")}</Tag> by {judgeOf(r)}{r.hold && ", never deleted"}
    {r.note && <>{r.note_by !== judgeOf(r) && `, with a note by ${r.note_by}`}: <q>{r.note}</q></>}
  </>
);

/** A line for each different review of some alerts. */
export function Reviews({ alerts }: { alerts: Alert[] }): VNode {
  const alike = Map.groupBy(alerts.flatMap((a) => a.review ?? []), (r) => JSON.stringify([r.verdict, r.note, r.hold, judgeOf(r), r.note_by]));
  return <>{[...alike.values()].map((same) => <p><Said review={same[0]} /> {alerts.length > 1 && <span class="quiet">({count(same.length)} of {count(alerts.length, "alert")})</span>}</p>)}</>;
}

export interface Reviewing { fields: VNode; unsaved: boolean; ready: boolean; choose(verdict: string): void; save(): Promise<void> }

/** refresh fetches the alerts again, after a save or its refusal. */
export function useReview(alerts: Alert[], refresh: () => unknown): Reviewing {
  const [draft, setDraft] = useDraft<ReviewDraft>(`/alerts/${alerts[0].id}${alerts.length > 1 ? " flood" : ""}`);
  const [saving, setSaving] = useState(false);
  const newest = newestOf(alerts), common = agreed(alerts);
  const shown = { ...common, ...draft?.changes };
  const mixed = Object.keys(common).length < Object.keys(blank).length;
  const conflict = !!draft && !!newest && !saving && newest.at !== draft.seen;
  const edit = (change: Partial<Judgement>): void => setDraft({ changes: { ...draft?.changes, ...change }, seen: draft ? draft.seen : newest?.at });
  const save = async (): Promise<void> => {
    setSaving(true);
    try {
      await changeAlerts("PATCH", "review", alerts, { ...draft!.changes, seen: draft!.seen, check: true });
      setDraft();
    } finally {
      await refresh();
      setSaving(false);
    }
  };
  const fields = (
    <div class="stack review" inert={saving}>
      {mixed && <div><Reviews alerts={alerts} /><p class="quiet">These alerts differ. What you change here replaces theirs, and the rest stays.</p></div>}
      <div class="joined" role="radiogroup" aria-label="Verdict">
        {["", ...verdicts].map((verdict) => (
          <label class="button"><input type="radio" name="verdict" checked={verdict === shown.verdict} onChange={() => edit({ verdict })} />{capital(verdict || "undecided")}</label>
        ))}
      </div>
      <textarea aria-label="Note" placeholder="What happened, and what was done" rows={3} maxLength={2000} value={shown.note ?? ""} onInput={(e) => edit({ note: e.currentTarget.value })} />
      <label><input type="checkbox" checked={!!shown.hold} indeterminate={shown.hold === undefined} onChange={(e) => edit({ hold: e.currentTarget.checked })} /> Never delete the snapshot</label>
      {conflict && (
        <Conflict what={`${newest.by} saved a verdict at ${when(newest.at)} UTC`} keep={() => setDraft({ ...draft, seen: newest.at })} discard={() => setDraft()}>
          <p><Said review={newest} /></p>
        </Conflict>
      )}
      {draft && <Unsaved discard={() => setDraft()} />}
    </div>
  );
  return { fields, unsaved: !!draft, ready: !!draft && !conflict, choose: (verdict) => edit({ verdict }), save };
}

/** Judges the alerts that a row had when the dialog opened. They are oldest first. */
export function ReviewDialog({ alerts }: { alerts: Alert[] }): VNode {
  const search = { farm: alerts[0].farm, since: alerts[0].time, until: alerts.at(-1)!.time, limit: maxAlerts };
  const { data, reload } = useLoad<AlertPage>(`/alerts${query(search)}`);
  const fresh = new Map(data?.alerts.map((a) => [a.id, a]));
  const { fields, ready, save } = useReview(alerts.map((a) => fresh.get(a.id) ?? a), reload);
  return <FormDialog title={`Verdict on ${count(alerts.length, "alert")}`} verb="Save verdict" act={save} disabled={!ready}>{fields}</FormDialog>;
}
