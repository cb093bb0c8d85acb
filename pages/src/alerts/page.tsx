// The Alerts page: a search, the live list, and the shelves.
import { call, query, useLoad, type Loaded } from "../lib/api";
import { Card, Problem, useAction, useMore } from "../lib/parts";
import { useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Rule, Shelf } from "../lib/types";
import { clock, count, instant, place, when } from "../lib/words";
import { Filters } from "./filters";
import type { Row } from "./fold";
import { searchOf, useLive } from "./live";
import { AlertRow } from "./row";

function List({ title, rows, empty, older, changed }: { title: string; rows: Row[]; empty: string; older?(): void; changed(): void }) {
  const [shown, more] = useMore(rows, 200, 200);
  const total = rows.reduce((sum, row) => sum + row.length, 0);
  return (
    <Card title={title} aside={total > 0 && `${older ? "The latest " : ""}${count(total, "alert")}`}>
      {rows.length === 0 ? <p class="empty">{empty}</p> : (
        <table class="alerts">
          <thead><tr><th>Severity</th><th>Time (UTC)</th><th>Where</th><th>What</th><th class="num">Value</th><th>Now</th><th>Snapshot</th><th /></tr></thead>
          {shown.map((row) => <AlertRow key={row[0].id} row={row} changed={changed} />)}
        </table>
      )}
      {more || (older && <button class="more" onClick={older}>Load older alerts</button>)}
    </Card>
  );
}

function Shelves({ shelves, rules }: { shelves: Loaded<Shelf[]>; rules: Rule[] }) {
  const { operates } = useSite();
  const { busy, error, run } = useAction();
  if (!shelves.data?.length) return null;
  return (
    <Card title="Shelves" id="shelves" aside="These don't ring until the shelf ends.">
      <Problem error={error} />
      <table class="shelves">
        <thead><tr><th>Where</th><th>Rule</th><th>Reason</th><th>By</th><th>Until (UTC)</th><th /></tr></thead>
        <tbody>
          {shelves.data.map((s) => (
            <tr key={s.id}>
              <td>{place(s) || "Every farm"}</td>
              <td>{s.rule ? (rules.find((r) => r.id === s.rule)?.name ?? `Rule ${s.rule}`) : "Every rule"}</td>
              <td>{s.reason}</td><td>{s.by}</td><td>{when(s.until)}</td>
              <td class="num">{operates && <button class="small" disabled={busy} onClick={() => run(() => call("DELETE", `/shelves/${s.id}`).then(shelves.reload))}>End now</button>}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  );
}

export function AlertsPage({ search: params }: { search: URLSearchParams }) {
  const search = searchOf(params);
  const { rows, error, deadSince, older } = useLive(search);
  const rules = useLoad<Rule[]>("/rules", { every: 15_000 }).data;
  const shelves = useLoad<Shelf[]>("/shelves", { every: 5000 });
  const ringing = (row: Row) => row.some((a) => a.active && !a.shelved);
  const unseen = rows?.filter((row) => row.some((a) => !a.ack && !a.shelved));
  const blind = rules?.filter((r) => r.coverage!.watched < r.coverage!.turbines).length ?? 0;
  const searching = !!query(search);
  useTitle(unseen?.length ? `(${unseen.length}) Alerts` : "Alerts", !!deadSince);
  return (
    <>
      <div class="title">
        <h1>Alerts</h1>
        {rules?.length === 0 && <a class="tag warn" href="/rules/new">Nothing is being watched: write the first rule</a>}
        {blind > 0 && <a class="tag warn" href="/rules">{count(blind, "rule")} not watching every turbine</a>}
        {!!shelves.data?.length && <a class="tag plain" href="#shelves">{shelves.data.length} shelved</a>}
        {search.snapshot && <span class="tag plain">Snapshot {search.snapshot}</span>}
        <Filters search={search} rules={rules} rows={rows} unseen={unseen} />
      </div>
      {deadSince && <p class="banner dead" role="alert"><b>This list is not live.</b> Nothing has been heard since {clock(instant(deadSince))} UTC. Trying again…</p>}
      <Problem error={error} />
      {rows && (
        <div class={deadSince ? "stale" : ""}>
          <List title="Active" rows={rows.filter(ringing)} empty={searching ? "No active alert matches." : "No active alerts."} changed={shelves.reload} />
          <Shelves shelves={shelves} rules={rules ?? []} />
          <List title="Cleared or shelved" rows={rows.filter((row) => !ringing(row))} empty={searching ? "No other alert matches." : "None yet."} older={older} changed={shelves.reload} />
        </div>
      )}
    </>
  );
}
