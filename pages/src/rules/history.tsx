// Who changed a rule, and taking the last change back.
import { call } from "../lib/api";
import { Card, Problem, Tag, useAction, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { RuleChange } from "../lib/types";
import { capital, when } from "../lib/words";

/** changes is oldest first. */
export function History({ changes, undone }: { changes: RuleChange[]; undone(): void }) {
  const { operates } = useSite();
  const { busy, error, run } = useAction();
  const [shown, more] = useMore(changes.toReversed(), 6);
  const last = changes.at(-1)!;
  const undo = operates && (
    <button class="small" disabled={busy} onClick={() => run(() => call("POST", `/rules/${last.id}/undo`).then(undone))}>
      {last.what === "removed" ? "Bring it back" : "Undo last change"}
    </button>
  );
  return (
    <Card title="History" aside={undo}>
      <Problem error={error} />
      <ol class="history">
        {shown.map((c) => (
          <li key={c.version}>
            <b>Version {c.version}</b> {capital(c.what)} by {c.by} <span class="quiet">{when(c.at)} UTC</span> {c.trial && <Tag tone="busy">Trial</Tag>}
            {c.what !== "removed" && <pre>{c.text}</pre>}
          </li>
        ))}
      </ol>
      {more}
    </Card>
  );
}
