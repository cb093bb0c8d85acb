// The Rules page: every rule, and how much of the fleet it is watching.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { useLoad } from "../lib/api";
import { useDrafts } from "../lib/drafts";
import { Card, Meter, Problem, Tag, useMore, Waiting } from "../lib/parts";
import { useRemembered, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Activity, Rule, Shelf } from "../lib/types";
import { count, numbered } from "../lib/words";
import { AlertCounts, countedOver, orders } from "./activity";
import type { RuleDraft } from "./form";
import { ChangeLimit } from "./limits";
import { ShelvedTag, useShelves } from "./shelved";

const blind = ({ coverage }: Rule) => coverage!.watched < coverage!.turbines;
/** A rule on trial rings for no turbine, so it comes first. */
const unwatched = (rule: Rule): number => (rule.trial ? 3 : blind(rule) ? 2 : rule.coverage!.partly ? 1 : 0);

const OneLine = ({ text }: { text: string }): VNode => <p><code class="quiet">{text.trim().replaceAll(/\s*\n\s*\|?\s*/g, " | ")}</code></p>;

function RuleRow({ rule, shelves, counts }: { rule: Rule; shelves: Shelf[]; counts: VNode }) {
  const { watched, turbines, would_fire = 0, uncounted_farms, partly = 0, farms } = rule.coverage!;
  const unheard = farms.filter((f) => f.stale).map((f) => f.farm);
  const isPartCount = !!uncounted_farms;
  return (
    <tr>
      <td class="what wide"><a href={`/rules/${rule.id}`}>{rule.name}</a><OneLine text={rule.text} /></td>
      <td class="nowrap">
        {rule.trial ? <><Tag tone="busy">On trial</Tag><p class="quiet">{isPartCount && !would_fire ? "not every farm has reported" : `${rule.records ? "times met:" : "would have raised"} ${count(would_fire)}${isPartCount ? " or more" : ""}`}</p></> : "Running"}
        <p><ShelvedTag rule={rule} shelves={shelves} /></p>
        <p><Waiting farms={rule.waiting_farms} words={`Version ${rule.version} not yet on`} /></p>
      </td>
      <td class="nowrap">
        <Meter share={watched / (turbines || 1)} tone={blind(rule) || partly || unheard.length ? "warn" : "good"} /> {count(watched)} of {count(turbines, "turbine")}
        {partly > 0 && <p><Tag tone="warn">{count(partly)} only in part</Tag></p>}
        {unheard.length > 0 && <p class="quiet">as last heard from {numbered("farm", unheard)}</p>}
      </td>
      <td class="num version">{rule.version}</td>
      <td class="nowrap">{counts}</td>
    </tr>
  );
}

function Removed({ rules }: { rules: Rule[] }): VNode | null {
  const stillRunning = (rule: Rule): number => rule.waiting_farms?.length ?? 0;
  const removed = rules.toSorted((a, b) => stillRunning(b) - stillRunning(a) || b.id - a.id);
  const [shown, more] = useMore(removed, 5);
  return removed.length > 0 ? (
    <Card title="Removed" aside="Open one to bring it back.">
      <table>
        <tbody>
          {shown.map((r) => <tr key={r.id}><td class="wide"><a href={`/rules/${r.id}`}>{r.name}</a></td><td class="num"><Waiting farms={r.waiting_farms} words="Still running on" /></td></tr>)}
        </tbody>
      </table>
      {more}
    </Card>
  ) : null;
}

function Drafts({ rules }: { rules: Rule[] }): VNode | null {
  const drafts = useDrafts<RuleDraft>("/rules/");
  if (!drafts.length) return null;
  const title = (address: string, draft: RuleDraft): string => {
    const rule = rules.find((r) => address === `/rules/${r.id}`);
    return rule ? `Change to ${rule.name}` : draft.name || "New rule";
  };
  return (
    <Card title="Not saved" id="drafts" aside="Your drafts in this browser. No farm runs them.">
      <table>
        <tbody>
          {drafts.map(({ key, address, link, draft }) => <tr key={key}><td class="what wide"><a href={link}>{title(address, draft)}</a><OneLine text={draft.text} /></td></tr>)}
        </tbody>
      </table>
    </Card>
  );
}

export function RulesPage({ search: params }: { search: URLSearchParams }) {
  useTitle("Rules");
  const { writesRules, atHQ, showDialog } = useSite();
  const { data: all, error } = useLoad<Rule[]>("/rules?removed=true", { every: 3000 });
  const data = all?.filter((r) => !r.removed);
  const [search, setSearch] = useState(params.get("find") ?? "");
  const words = search.toLowerCase().split(/\s+/);
  const found = (data ?? []).filter((r) => words.every((word) => `${r.name} ${r.text}`.toLowerCase().includes(word)));
  const { data: activity, error: countError } = useLoad<Activity>(atHQ ? "/rules/activity" : undefined, { every: 5000, version: data?.length });
  const counts = new Map(activity?.rules.map((of) => [of.rule, of]));
  const shelves = useShelves();
  const [order, setOrder] = useState(Object.keys(orders).find((name) => name === params.get("order")) ?? "");
  useRemembered({ find: search || undefined, order: order || undefined });
  const rank = (rule: Rule): number => (order ? orders[order].rank(counts.get(rule.id)) : unwatched(rule));
  const [shown, more] = useMore(found.sort((a, b) => rank(b) - rank(a)), 100);
  return (
    <>
      <div class="title">
        <h1>Rules</h1>
        {data && <span class="quiet">{count(data.length, "rule")}{!atHQ && ", changed at headquarters"}</span>}
        <div class="filters">
          <input type="search" placeholder="Find a rule" aria-label="Find a rule" value={search} onInput={(e) => setSearch(e.currentTarget.value)} />
          {atHQ && (
            <select aria-label="Order" value={order} onInput={(e) => setOrder(e.currentTarget.value)}>
              <option value="">Not watching first</option>
              {Object.entries(orders).map(([name, { label }]) => <option value={name}>{label}</option>)}
            </select>
          )}
          {writesRules && atHQ && found.length > 1 && <button onClick={() => showDialog(<ChangeLimit listed={found} />)}>Change a limit…</button>}
          {writesRules && atHQ && <a class="button primary" href="/rules/new">New rule</a>}
        </div>
      </div>
      <Problem error={error ?? countError} />
      {data && <Drafts rules={data} />}
      {data && (
        <section class="card">
          {found.length === 0 ? <p class="empty">{data.length ? "No rule matches." : "There are no rules yet, so nothing is being watched."}</p> : (
            <table class="rules">
              <thead><tr><th>Rule</th><th>State</th><th>Watching</th><th class="num">Version</th><th class="nowrap">{activity && `In the last ${countedOver(activity)}`}</th></tr></thead>
              <tbody>{shown.map((rule) => <RuleRow key={rule.id} rule={rule} shelves={shelves} counts={<AlertCounts rule={rule} of={counts.get(rule.id)} since={activity?.since} />} />)}</tbody>
            </table>
          )}
          {more}
        </section>
      )}
      {atHQ && all && <Removed rules={all.filter((r) => r.removed)} />}
    </>
  );
}
