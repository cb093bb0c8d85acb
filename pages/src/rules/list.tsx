// The Rules page: every rule, and how much of the fleet it is watching.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { useLoad } from "../lib/api";
import { useDrafts } from "../lib/drafts";
import { Card, Meter, Problem, Tag, useMore } from "../lib/parts";
import { useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Rule, RuleChange } from "../lib/types";
import { count, numbered, when } from "../lib/words";
import type { RuleDraft } from "./form";

const blind = ({ coverage }: Rule) => coverage!.watched < coverage!.turbines;

const OneLine = ({ text }: { text: string }): VNode => <p><code class="quiet">{text.trim().replaceAll(/\s*\n\s*\|?\s*/g, " | ")}</code></p>;

function RuleRow({ rule }: { rule: Rule }) {
  const { watched, turbines, would_fire = 0, farms } = rule.coverage!;
  const unheard = farms.filter((f) => f.stale), behind = farms.filter((f) => !f.stale && f.version !== rule.version);
  const ids = (some: typeof farms) => numbered("farm", some.map((f) => f.farm));
  return (
    <tr>
      <td class="what wide"><a href={`/rules/${rule.id}`}>{rule.name}</a><OneLine text={rule.text} /></td>
      <td class="nowrap">{rule.trial ? <><Tag tone="busy">On trial</Tag><p class="quiet">would have raised {count(would_fire)}</p></> : "Running"}</td>
      <td class="nowrap">
        <Meter share={watched / (turbines || 1)} tone={blind(rule) ? "warn" : "good"} /> {count(watched)} of {count(turbines, "turbine")}
        {behind.length > 0 && <p class="quiet">not yet on {ids(behind)}</p>}
        {unheard.length > 0 && <p class="quiet">no link to {ids(unheard)}</p>}
      </td>
      <td class="num">{rule.version}</td>
      <td><a href={`/alerts?rule=${rule.id}`}>Alerts</a></td>
    </tr>
  );
}

function Removed() {
  const history = useLoad<RuleChange[]>("/rules/history").data ?? [];
  const removed = [...new Map(history.map((c) => [c.id, c])).values()].filter((c) => c.what === "removed").sort((a, b) => b.at.localeCompare(a.at));
  const [shown, more] = useMore(removed, 5);
  return removed.length > 0 ? (
    <Card title="Removed" aside="Open one to bring it back.">
      <table><tbody>{shown.map((c) => <tr key={c.id}><td class="wide"><a href={`/rules/${c.id}`}>{c.name}</a></td><td class="nowrap quiet">by {c.by} at {when(c.at)} UTC</td></tr>)}</tbody></table>
      {more}
    </Card>
  ) : null;
}

function Drafts({ rules }: { rules: Rule[] }): VNode | null {
  const drafts = [...useDrafts<RuleDraft>("/rules/")];
  if (!drafts.length) return null;
  const title = (address: string, draft: RuleDraft): string => {
    const rule = rules.find((r) => address === `/rules/${r.id}`);
    return rule ? `Change to ${rule.name}` : draft.name || "New rule";
  };
  return (
    <Card title="Not saved" id="drafts" aside="Your drafts in this browser. No farm runs them.">
      <table>
        <tbody>
          {drafts.map(([address, draft]) => <tr key={address}><td class="what wide"><a href={address}>{title(address, draft)}</a><OneLine text={draft.text} /></td></tr>)}
        </tbody>
      </table>
    </Card>
  );
}

export function RulesPage() {
  useTitle("Rules");
  const { operates, atHQ } = useSite();
  const { data, error } = useLoad<Rule[]>("/rules", { every: 3000 });
  const [search, setSearch] = useState("");
  const words = search.toLowerCase().split(/\s+/);
  const found = (data ?? []).filter((r) => words.every((word) => `${r.name} ${r.text}`.toLowerCase().includes(word)));
  const [shown, more] = useMore(found.sort((a, b) => Number(blind(b)) - Number(blind(a))), 100);
  return (
    <>
      <div class="title">
        <h1>Rules</h1>
        {data && <span class="quiet">{count(data.length, "rule")}{!atHQ && ", changed at headquarters"}</span>}
        <div class="filters">
          <input type="search" placeholder="Find a rule" aria-label="Find a rule" value={search} onInput={(e) => setSearch(e.currentTarget.value)} />
          {operates && atHQ && <a class="button primary" href="/rules/new">New rule</a>}
        </div>
      </div>
      <Problem error={error} />
      {data && <Drafts rules={data} />}
      {data && (
        <section class="card">
          {found.length === 0 ? <p class="empty">{data.length ? "No rule matches." : "There are no rules yet, so nothing is being watched."}</p> : (
            <table class="rules">
              <thead><tr><th>Rule</th><th>State</th><th>Watching</th><th class="num">Version</th><th /></tr></thead>
              <tbody>{shown.map((rule) => <RuleRow key={rule.id} rule={rule} />)}</tbody>
            </table>
          )}
          {more}
        </section>
      )}
      {atHQ && <Removed />}
    </>
  );
}
