// The shelves that are in force, and those whose end has not reached a farm.
import type { VNode } from "preact";
import { call, type Loaded } from "../lib/api";
import { Card, Problem, useAction, Waiting } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Rule, Shelf } from "../lib/types";
import { place, when } from "../lib/words";

export function Shelves({ shelves, rules }: { shelves: Loaded<Shelf[]>; rules: Rule[] }): VNode | null {
  const { operates } = useSite();
  const { busy, error, run } = useAction();
  if (!shelves.data?.length) return null;
  return (
    <Card title="Shelves" id="shelves" aside="These don't ring until the shelf ends.">
      <Problem error={error ?? shelves.error} />
      <table class="shelves">
        <thead><tr><th>Where</th><th>Rule</th><th>Reason</th><th>By</th><th>Until (UTC)</th><th /></tr></thead>
        <tbody>
          {shelves.data.map((s) => (
            <tr key={s.id}>
              <td>{place(s) || "Every farm"}</td>
              <td>{s.rule ? (rules.find((r) => r.id === s.rule)?.name ?? `Rule ${s.rule}`) : "Every rule"}</td>
              <td>{s.reason}</td><td>{s.by}</td>
              <td>{s.ended ? "Ended" : when(s.until)} <Waiting farms={s.waiting_farms} words={s.ended ? "Still quiet on" : "Still rings on"} /></td>
              <td class="num">{operates && !s.ended && <button class="small" disabled={busy} onClick={() => run(() => call("DELETE", `/shelves/${s.id}`).then(shelves.reload))}>End now</button>}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  );
}
