// The Alerts page: a search, the live list, and the shelves.
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, Problem, useMore } from "../lib/parts";
import { useTitle } from "../lib/router";
import { useSite, type Site } from "../lib/site";
import type { Alert, Rule, Shelf } from "../lib/types";
import { unwatched } from "../lib/unwatched";
import { capital, clock, count, instant, numbered, sentence } from "../lib/words";
import { useCounts } from "./counts";
import { Filters } from "./filters";
import { isNews, type Row } from "./fold";
import { searchOf, useLive, type Search } from "./live";
import { AlertRow, type RowOptions } from "./row";
import { ShelveAny } from "./shelve";
import { Shelves } from "./shelves";

interface ListProps extends RowOptions {
  title: string;
  rows: Row[];
  /** Which of the rows' alerts the heading counts: a flood that is still active may have cleared in part. */
  counts?(alert: Alert): boolean;
  empty: string;
  older?(): void;
}

function List({ title, rows, counts = () => true, empty, older, ...options }: ListProps) {
  const [shown, more] = useMore(rows, 200, 200);
  const total = rows.reduce((sum, row) => sum + row.filter(counts).length, 0);
  return (
    <Card title={title} aside={total > 0 && `${older ? "The latest " : ""}${count(total, "alert")}`}>
      {rows.length === 0 ? <p class="empty">{empty}</p> : (
        <table class="alerts">
          <thead><tr><th>Severity</th><th>Time (UTC)</th><th>Where</th><th>What</th><th class="num">Value</th><th>Now</th><th>Snapshot</th><th /></tr></thead>
          {shown.map((row) => <AlertRow key={row[0].id} row={row} {...options} />)}
        </table>
      )}
      {more || (older && <button class="more" onClick={older}>Load older alerts</button>)}
    </Card>
  );
}

/** Where nothing can ring, of what the search is about. */
function unwatchedIn(search: Search, { fleet }: Site): string[] {
  const farm = Number(search.farm);
  return unwatched(fleet?.farms.filter((f) => !farm || f.id === farm) ?? [], Number(search.turbine) || 0);
}

/** An empty list is an all-clear only if every turbine in the search is known to be watched. */
function calmWords(search: Search, site: Site, doubted: boolean): string {
  const { fleet, dead, node } = site;
  const searching = !!query(search), farm = Number(search.farm);
  if (farm && node.farm && farm !== node.farm) return `This is farm ${node.farm}, which knows nothing of farm ${farm}'s alerts. Ask headquarters.`;
  if (farm && fleet && !fleet.farms.some((f) => f.id === farm)) return `There is no farm ${farm}.`;
  const doubtful = fleet?.farms.filter((f) => f.alerting !== "yes" && (!farm || f.id === farm)) ?? [];
  const bare = unwatchedIn(search, site);
  const but = bare.length ? ` That is no all-clear: ${bare.join(", and ")}.` : "";
  if (fleet && !dead && !doubted && !doubtful.length) return (searching ? "No active alert matches." : "No active alerts.") + but;
  const why = doubtful.length ? ` That is no all-clear for ${numbered("farm", doubtful.map((f) => f.id))}: see the warning above.` : "";
  return `This machine knows of no active alert${searching ? " that matches" : ""}.${why}`;
}

export function AlertsPage({ search: params }: { search: URLSearchParams }) {
  const search = searchOf(params);
  const { rows, error, deadSince, problem, older } = useLive(search);
  const site = useSite();
  const everyRule = useLoad<Rule[]>("/rules?removed=true", { every: 15_000 }).data;
  const rules = everyRule?.filter((r) => !r.removed);
  const shelves = useLoad<Shelf[]>("/shelves", { every: 5000 });
  const rings = (a: Alert): boolean => a.active && !a.shelved;
  const ringing = (row: Row): boolean => row.some(rings);
  const unseen = rows?.filter((row) => row.some(isNews));
  const blind = rules?.filter((r) => r.coverage!.watched < r.coverage!.turbines).length ?? 0;
  const partly = rules?.filter((r) => r.coverage!.partly).length ?? 0;
  const onTrial = rules?.filter((r) => r.trial).length ?? 0;
  const counts = useCounts(search);
  const searching = !!query(search);
  const narrowed = Object.keys(search).some((name) => name !== "farm" && name !== "rule");
  const [opened, setOpened] = useState<string[]>([]);
  const options = { narrowed, opened, setOpened, changed: shelves.reload };
  const searched = { farm: Number(search.farm) || 0, turbine: Number(search.turbine) || 0, rule: Number(search.rule) || 0 };
  const shelve = (): void => site.showDialog(<ShelveAny rules={rules!} from={searched} done={shelves.reload} />);
  useTitle(unseen?.length ? `(${unseen.length}) Alerts` : "Alerts", !!deadSince || !!problem);
  return (
    <>
      <div class="title">
        <h1>Alerts</h1>
        {rules?.length === 0 && <a class="tag warn" href="/rules/new">Nothing is being watched: write the first rule</a>}
        {!!rules?.length && unwatchedIn(search, site).map((reason) => <a class="tag warn long" href="/fleet">{capital(reason)}</a>)}
        {blind > 0 && <a class="tag warn" href="/rules">{count(blind, "rule")} not watching every turbine</a>}
        {partly > 0 && <a class="tag warn" href="/rules">{count(partly, "rule")} lacking some sensors</a>}
        {onTrial > 0 && <a class="tag warn" href="/rules">{count(onTrial, "rule")} on trial, and not ringing</a>}
        {!!shelves.data?.length && <a class="tag plain" href="#shelves">{shelves.data.length} shelved</a>}
        {search.snapshot && <span class="tag plain">Snapshot {search.snapshot}</span>}
        {site.operates && <button class="small" disabled={!rules} onClick={shelve}>Shelve a turbine or rule…</button>}
        {counts.button}
        <Filters search={search} rules={everyRule} rows={rows} unseen={unseen} />
      </div>
      {deadSince && <p class="banner dead" role="alert"><b>This list is not live.</b> Nothing has been heard since {clock(instant(deadSince))} UTC. Trying again…</p>}
      {problem && !deadSince && <p class="banner dead" role="alert"><b>This list may lack alerts.</b> {sentence(problem)}</p>}
      <Problem error={error} />
      {counts.card}
      {rows && (
        <div class={deadSince ? "stale" : ""}>
          <List title="Active" rows={rows.filter(ringing)} counts={rings} empty={calmWords(search, site, !!problem || !!deadSince)} {...options} />
          <Shelves shelves={shelves} rules={everyRule ?? []} />
          <List title="Cleared or shelved" rows={rows.filter((row) => !ringing(row))} empty={older ? "None of those loaded." : searching ? "No other alert matches." : "None yet."} older={older} {...options} />
        </div>
      )}
    </>
  );
}
