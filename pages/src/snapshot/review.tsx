// An engineer's verdict and note on a snapshot.
import { call } from "../lib/api";
import { FormDialog, Problem, useAction } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Picture, Review } from "../lib/types";
import { capital, when } from "../lib/words";

const verdicts = ["real fault", "bad sensor", "bad rule", "test"];

interface Props { picture: Picture; saved(): void }

const save = ({ picture, saved }: Props) => ({ verdict, note, hold }: Record<string, string>) =>
  call("PATCH", `/snapshots/${picture.alert.snapshot}/review`, { verdict, note, hold: !!hold }).then(saved);

const Fields = ({ review }: { review?: Review }) => (
  <>
    <div class="joined" role="radiogroup" aria-label="Verdict">
      {["", ...verdicts].map((v) => <label class="button"><input type="radio" name="verdict" value={v} defaultChecked={v === (review?.verdict ?? "")} />{capital(v || "undecided")}</label>)}
    </div>
    <textarea name="note" aria-label="Note" placeholder="What happened, and what was done" rows={3} maxLength={2000} defaultValue={review?.note} />
    <label><input type="checkbox" name="hold" defaultChecked={review?.hold} /> Never delete this snapshot</label>
  </>
);

export const ReviewDialog = (props: Props) => <FormDialog title="Verdict" verb="Save verdict" act={save(props)}><Fields review={props.picture.review} /></FormDialog>;

export function ReviewForm(props: Props) {
  const { operates } = useSite();
  const { busy, error, submit } = useAction();
  const { review } = props.picture;
  return (
    <form class="body" key={review?.at} onSubmit={submit(save(props))}>
      <fieldset class="stack" disabled={!operates || busy}>
        <Fields review={review} />
        <Problem error={error} />
        <div class="buttons">
          {operates && <button>Save verdict</button>}
          {review && <span class="quiet">Saved by {review.by} at {when(review.at)} UTC</span>}
        </div>
      </fieldset>
    </form>
  );
}
