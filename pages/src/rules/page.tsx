// One rule: its editor and read-back, and beside them how it is doing.
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, Problem, Tag, Waiting } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Rule, RuleChange } from "../lib/types";
import { LeftDraft, RuleForm } from "./form";
import { History } from "./history";
import { Coverage, WhyNot } from "./watching";

const steps = {
  read: "gearbox temps, pitch angle 2",
  only: "farm 1 turbines 2 to 5",
  "only while": "producing; power above 1.5 MW",
  "group by": "turbine, feeder or farm",
  take: "highest, lowest, average, total or spread",
  rolling: "mean 10s; also max, min, rms, peak",
  "change over": "5 min",
  minus: "ambient temp",
  "compare with": "farm or neighbours",
  "alert if": "above 95 for 30s; outside 2 to 6; silent for 10s. Also warn if, critical if",
  "record if": "above 1 MW at most every 7 days. It saves a snapshot, and rings nowhere",
  clear: "below 90; manually",
  snapshot: "wind speed from neighbours",
  message: '"Call the duty engineer"',
};

function NewRule({ copy }: { copy: string | null }) {
  useTitle("New rule");
  const { data, error } = useLoad<Rule>(copy ? `/rules/${encodeURIComponent(copy)}` : undefined);
  return (
    <>
      <div class="title"><h1><a href="/rules">Rules</a> / New rule</h1></div>
      <div class="columns rule">
        {copy && !data ? <Problem error={error} /> : <RuleForm key={copy} address={`/rules/new${query({ copy: copy ?? "" })}`} copied={data?.text} saved={(rule) => go(`/rules/${rule.id}`, true)} />}
        <Card title="Steps" aside="Separated by | or a new line">
          <dl class="facts">{Object.entries(steps).map(([step, more]) => <><dt><code>{step}</code></dt><dd>{more}</dd></>)}</dl>
        </Card>
      </div>
    </>
  );
}

function OldRule({ id }: { id: string }) {
  const { atHQ } = useSite();
  const { data, error, reload } = useLoad<Rule>(`/rules/${id}`, { every: 2000 });
  const gone = error?.status === 404, rule = gone ? undefined : data;
  const removed = useLoad<Rule[]>(gone ? "/rules?removed=true" : undefined, { every: 2000 }).data?.find((r) => r.id === Number(id));
  // The answer to a save is newer than the last look at the rule, until the next.
  const [justSaved, setJustSaved] = useState<Rule>();
  const newest = rule && justSaved && justSaved.version > rule.version ? justSaved : rule;
  const version = (newest ?? removed)?.version;
  const history = useLoad<RuleChange[]>(atHQ ? `/rules/history?rule=${id}` : undefined, { version }).data;
  const saved = (next: Rule): void => {
    setJustSaved(next);
    reload();
  };
  const name = rule?.name ?? history?.at(-1)?.name ?? `Rule ${id}`;
  useTitle(name);
  return (
    <>
      <div class="title">
        <h1><a href="/rules">Rules</a> / {name}</h1>
        {rule && <Tag tone={rule.trial ? "busy" : "good"}>{rule.trial ? "On trial" : "Running"}</Tag>}
        {rule && <Waiting farms={rule.waiting_farms} words={`Version ${rule.version} not yet on`} />}
        {gone && history && <><Tag>Removed</Tag><Waiting farms={removed?.waiting_farms} words="Still running on" /></>}
      </div>
      {!(gone && history) && <Problem error={error} />}
      <div class="columns rule">
        <div>
          {newest && <RuleForm address={`/rules/${id}`} rule={newest} lastChange={history?.at(-1)} saved={saved} />}
          {gone && <LeftDraft address={`/rules/${id}`} />}
          {history && <History changes={history} version={version} undone={reload} />}
        </div>
        {rule && <div><Coverage rule={rule} /><WhyNot rule={rule} /></div>}
      </div>
    </>
  );
}

export const RulePage = ({ id, search }: { id: string; search: URLSearchParams }) => (id === "new" ? <NewRule copy={search.get("copy")} /> : <OldRule id={id} />);
