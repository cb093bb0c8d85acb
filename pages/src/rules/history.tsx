// Who changed a rule, and going back to an earlier version.
import type { VNode } from "preact";
import { call, query } from "../lib/api";
import { Card, Field, FormDialog, Tag, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { RuleChange } from "../lib/types";
import { capital, when } from "../lib/words";
import { EndsAnyAlerts } from "./ending";

/** changes is oldest first. */
interface Props { changes: RuleChange[]; undone(): void }

/** Says what an undo will do, and does it only if the rule is still as it was when the dialog opened. With "to", it goes back to that change. */
function Undo({ changes, undone, to }: Props & { to?: RuleChange }): VNode {
  const { id, version } = changes.at(-1)!;
  // A check against a new catalogue is nobody's change, and is never undone.
  const [last, previous] = changes.filter((c) => c.what !== "rechecked").toReversed();
  const before = to ?? previous;
  const removes = !before || before.what === "removed";
  const undo = ({ name }: Record<string, string>): Promise<void> => call("POST", `/rules/${id}/undo${query({ version, name, restore: to?.version, remove: removes ? "true" : "" })}`).then(undone);
  const what = `${last.by} ${last.what} it at ${when(last.at)} UTC.`;
  if (removes) {
    return <FormDialog title="Remove this rule?" verb="Remove" act={undo}><p>{what} Undoing that removes the rule, and the farms stop watching for it.</p><EndsAnyAlerts rule={id} /></FormDialog>;
  }
  const verb = to || last.what === "removed" ? "Bring back" : "Undo";
  return (
    <FormDialog title={`Go back to version ${before.version}?`} verb={verb} act={undo}>
      <p>{what} It will {before.trial ? "be on trial" : "run"}, and read:</p>
      <pre>{before.text}</pre>
      {last.what !== "removed" && (before.text !== last.text || before.trial) && <EndsAnyAlerts rule={id} opening={before.trial ? "This" : "If it changes the condition, this"} />}
      <Field label="It will be named"><input name="name" defaultValue={before.name} maxLength={100} required /></Field>
    </FormDialog>
  );
}

/** version is the newest that the page has seen. The history may be a moment behind it, and can't be undone from until it has caught up. */
export function History({ changes, version = 0, undone }: Props & { version?: number }): VNode {
  const { writesRules, showDialog } = useSite();
  const [shown, more] = useMore(changes.toReversed(), 6);
  const isBehind = changes.at(-1)!.version < version;
  const undo = writesRules && (
    <button class="small" disabled={isBehind} onClick={() => showDialog(<Undo changes={changes} undone={undone} />)}>
      {changes.at(-1)!.what === "removed" ? "Bring it back…" : "Undo last change…"}
    </button>
  );
  return (
    <Card title="History" aside={undo}>
      <ol class="history">
        {shown.map((c) => (
          <li key={c.version}>
            <b>Version {c.version}</b> {capital(c.what)} by {c.by} <span class="quiet">{when(c.at)} UTC</span> {c.trial && <Tag tone="busy">Trial</Tag>}
            {c.what !== "removed" && <pre>{c.text}</pre>}
            {writesRules && c.what !== "removed" && c !== changes.at(-1) && (
              <button class="small" disabled={isBehind} onClick={() => showDialog(<Undo changes={changes} undone={undone} to={c} />)}>Use this version…</button>
            )}
          </li>
        ))}
      </ol>
      {more}
    </Card>
  );
}
