// An engineer's verdict and note on a snapshot.
import { call } from "../lib/api";
import { Problem, useAction } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Picture } from "../lib/types";
import { capital, when } from "../lib/words";

const verdicts = ["real fault", "bad sensor", "bad rule", "test"];

export function ReviewForm({ picture: { alert, review }, saved }: { picture: Picture; saved(): void }) {
  const { operates } = useSite();
  const { busy, error, submit } = useAction();
  const save = ({ verdict, note, hold }: Record<string, string>) => call("PATCH", `/snapshots/${alert.snapshot}/review`, { verdict, note, hold: !!hold }).then(saved);
  return (
    <form class="review" key={review?.at} onSubmit={submit(save)}>
      <fieldset class="stack" disabled={!operates || busy}>
        <div class="joined" role="radiogroup" aria-label="Verdict">
          {["", ...verdicts].map((v) => <label class="button"><input type="radio" name="verdict" value={v} defaultChecked={v === (review?.verdict ?? "")} />{capital(v || "undecided")}</label>)}
        </div>
        <textarea name="note" aria-label="Note" placeholder="What happened, and what was done" rows={2} maxLength={2000} defaultValue={review?.note} />
        <Problem error={error} />
        <div class="buttons">
          <button>Save verdict</button>
          <label><input type="checkbox" name="hold" defaultChecked={review?.hold} /> Never delete</label>
          {review && <span class="quiet">Saved by {review.by} at {when(review.at)}</span>}
        </div>
      </fieldset>
    </form>
  );
}
