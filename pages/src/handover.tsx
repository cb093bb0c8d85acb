// The Handover page: all that somebody who takes over a shift must know.
import type { ComponentChildren, VNode } from "preact";
import { Shelves } from "./alerts/shelves";
import { query, useLoad } from "./lib/api";
import { ByFarm } from "./lib/byfarm";
import { Card, Problem, SeverityMark, Tag } from "./lib/parts";
import { useTitle } from "./lib/router";
import { useSite } from "./lib/site";
import type { AlertGroup, Handover, Rule, Unwatched } from "./lib/types";
import { capital, clock, count, day, numbered, ruleName, sentence, turbinesOf, valueOf, what, when, within } from "./lib/words";
import { Outages } from "./outages";

interface ListProps<T> { items: T[]; farmOf(item: T): number | undefined; cells(item: T): VNode }

function Section<T>({ title, id, aside, empty, items, farmOf, cells }: ListProps<T> & { title: string; id: string; aside?: ComponentChildren; empty: string }): VNode {
  return (
    <Card title={title} id={id} aside={aside}>
      {items.length === 0 && <p class="empty">{empty}</p>}
      <ByFarm items={items} farmOf={farmOf} none="Every farm" first={5} cells={cells} />
    </Card>
  );
}

const groupCells = (search: Record<string, string>, unheard: number[]) => ({ first: a, count: all, unacked, provisional, turbines, since, note }: AlertGroup): VNode => (
  <>
    <td><SeverityMark severity={a.severity} /><p class="quiet">{a.active ? "Since" : "From"} {when(since)} UTC</p></td>
    <td>
      <a href={all === 1 ? `/alerts/${a.id}` : `/alerts${query({ farm: a.farm, rule: a.rule, since, ...search })}`}>{ruleName(a)}</a>
      {" on "}{all > 1 && turbines ? turbinesOf(a.farm, turbines) : within(a)}: {all === 1 ? `${what(a)} ${valueOf(a)}` : count(all, "alert")}
      {a.message && <p class="instruction">{a.message}</p>}
      {note && <p class="quiet">{note.by}, {when(note.at)} UTC: {note.note}</p>}
    </td>
    <td class="num">
      {unacked ? <Tag tone="warn">{all > 1 ? `${count(unacked)} not` : "Not"} acknowledged</Tag> : <Tag>Acknowledged{all === 1 && ` by ${a.ack?.by}`}</Tag>}
      {provisional && <> <Tag tone="warn">{all > 1 ? `${count(provisional)} provisional` : "Provisional"}</Tag></>}
      {unheard.includes(a.farm) && <p class="quiet">When last heard</p>}
    </td>
  </>
);

function unwatchedCells({ farm, turbines, rules, reason }: Unwatched): VNode {
  const mostNames = 4, more = (rules?.length ?? 0) - mostNames;
  return (
    <>
      <td>{turbines ? <a href={`/sensors${query({ farm, turbine: turbines[0] })}`}>{capital(turbinesOf(farm, turbines))}</a> : "Every turbine"}</td>
      <td>
        {sentence(reason)}
        {rules && <p class="quiet">{rules.slice(0, mostNames).map((r, i) => <>{i > 0 && "; "}<a href={`/rules/${r.id}`}>{r.name}</a></>)}{more > 0 && `; and ${count(more)} more`}</p>}
      </td>
      <td class="num">{rules ? <Tag>{count(rules.length, "rule")}</Tag> : <Tag tone="warn">Every rule</Tag>}</td>
    </>
  );
}

export function HandoverPage(): VNode {
  const loaded = useLoad<Handover>("/handover", { every: 3000, patience: 10_000 }), { data: h, error } = loaded;
  const { fleet, atHQ } = useSite();
  const rules = useLoad<Rule[]>(h?.shelves.some((s) => s.rule) ? "/rules?removed=true" : undefined, { every: 60_000, version: fleet?.config }).data;
  useTitle("Handover", !!error);
  if (!h) return <Problem error={error} />;
  const doubts = h.outages.filter((o) => o.level !== "warning" && (o.farm || o.machine)), farms = doubts.flatMap((o) => o.farm ?? []);
  const none = doubts.length ? `None is known here. That is no all-clear${farms.length === doubts.length ? ` for ${numbered("farm", farms)}` : ""}: see the outages.` : "None.";
  const total = (groups: AlertGroup[], of: "count" | "unacked"): number => groups.reduce((sum, g) => sum + g[of], 0);
  const figure = (label: string, id: string, n: number): VNode => <div><dt><a href={`#${id}`}>{label}</a></dt><dd>{count(n)}</dd></div>;
  const farmOf = (g: AlertGroup): number => g.first.farm;
  const unheard = atHQ ? (fleet?.farms.filter((f) => !f.link_up).map((f) => f.id) ?? []) : [];
  const bare = new Set(h.unwatched.flatMap((u) => (u.rules ? [] : (u.farm ?? []))));
  return (
    <>
      <div class="title"><h1>Handover</h1><span class="quiet">{day(h.now)} {clock(h.now)} UTC</span><button class="small" onClick={() => print()}>Print</button></div>
      {error && <p class="banner dead" role="alert"><b>This page is out of date.</b> {sentence(error.message)}</p>}
      <div class={error ? "stale" : ""}>
        <dl class="card figures">
          {figure("Outages", "outages", h.outages.length)}
          {figure("Active alerts", "active", total(h.active, "count"))}
          {figure("Of those, not acknowledged", "active", total(h.active, "unacked"))}
          {figure("Ended unacknowledged", "missed", total(h.missed, "count"))}
          {figure("Shelves", "shelves", h.shelves.length)}
          {figure("Farms with turbines not watched", "unwatched", bare.size)}
        </dl>
        <Outages outages={h.outages} now={h.now} />
        <Section title="Active" id="active" empty={none} items={h.active} farmOf={farmOf} cells={groupCells({ active: "true" }, unheard)} />
        <Section
          title="Ended, and nobody acknowledged them" id="missed" empty={none} items={h.missed} farmOf={farmOf} cells={groupCells({ active: "false", acked: "false" }, [])}
          aside={`Ended or arrived since ${when(h.missed_since)} UTC.${h.more_missed ? ` There are more on ${numbered("farm", h.more_missed)}.` : ""}`}
        />
        {h.shelves.length ? <Shelves shelves={{ ...loaded, data: h.shelves, error: undefined }} rules={rules ?? []} /> : <Card title="Shelves" id="shelves"><p class="empty">Nothing is shelved.</p></Card>}
        {h.shelved.length > 0 && <Section title="Active under a shelf" id="shelved" aside="These ring when their shelf ends." empty="" items={h.shelved} farmOf={farmOf} cells={groupCells({ shelved: "true" }, unheard)} />}
        <Section title="Not watched" id="unwatched" aside="A fault here may not ring." empty="Every turbine is watched by all its rules." items={h.unwatched} farmOf={(u) => u.farm} cells={unwatchedCells} />
      </div>
    </>
  );
}
