// What a running rule is watching, and what it sees on one turbine now.
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, fieldsOf, Problem, Tag, useMore } from "../lib/parts";
import { placeFrom, TurbineSelect, type Place } from "../lib/turbines";
import type { FarmCoverage, Probe, Rule } from "../lib/types";
import { capital, count, number, sentence, turbinesOf, within, when } from "../lib/words";
import { ShelvedLines, useShelves } from "./shelved";

function trialWords({ would_fire = 0 }: FarmCoverage, hasReported: boolean, isUncounted: boolean, records?: boolean): string {
  if (!hasReported) return " It has not reported on this trial.";
  if (isUncounted && !would_fire) return `, and ${records ? "how often its test was met" : "what it would have raised"} is not known`;
  if (records) return `, has had its test met ${isUncounted ? "at least " : ""}${count(would_fire, "time")}`;
  return `, would have raised ${isUncounted ? "at least " : ""}${count(would_fire, "alert")}`;
}

export function Coverage({ rule }: { rule: Rule }) {
  const { summary, farms, uncounted_farms } = rule.coverage!;
  const shelves = useShelves();
  const output = farms.some((f) => f.recorded) ? <a href="/snapshots">Recordings</a> : <a href={`/alerts?rule=${rule.id}`}>Its alerts</a>;
  return (
    <Card title="Coverage" aside={output}>
      <p class="lead">{sentence(summary)}</p>
      <ShelvedLines rule={rule} shelves={shelves} />
      <table>
        <tbody>
          {farms.map((f) => (
            <tr key={f.farm}>
              <td class="nowrap">Farm {f.farm}</td>
              <td class="nowrap">{f.watched < f.turbines ? <Tag tone="warn">{f.watched} of {f.turbines}</Tag> : `${f.watched} of ${f.turbines}`}</td>
              <td class="wide">
                {f.stale && <Tag tone="bad">As last reported</Tag>}{" "}
                {f.version === rule.version ? <span class="quiet">version {f.version}</span> : f.version > 0 && <Tag tone="warn">Still on version {f.version}</Tag>}
                {rule.trial && trialWords(f, f.version === rule.version, !!uncounted_farms?.includes(f.farm), rule.records)}
                {(f.recorded || f.left_out) && `, has taken ${count(f.recorded ?? 0, "recording")}${f.left_out ? `, and the budget left out ${count(f.left_out)}` : ""}`}
                {f.blind?.map((b) => <p>{capital(turbinesOf(f.farm, b.turbines))}: {b.reason}</p>)}
                {f.partly?.map((b) => <p>{capital(turbinesOf(f.farm, b.turbines))}: <Tag tone="warn">In part</Tag> {b.reason}</p>)}
                {f.unsure?.map((u) => <p>{capital(turbinesOf(f.farm, u.turbines))}: {u.sensor} is in doubt since {when(u.since)} UTC. {u.detail}</p>)}
                {f.predated && <p>{capital(turbinesOf(f.farm, f.predated.turbines))}: samples dated before {when(f.predated.through)} UTC, when the rule began, came later and were not judged. Their clock may be slow.</p>}
                {f.ambiguous?.map((a) => <p>{capital(turbinesOf(f.farm, a.turbines))}: samples from {when(a.after)} to {when(a.through)} UTC may be misdated by a wrong clock. Alerts that depend on them may be missing.</p>)}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  );
}

function Step({ farm, step, probes }: { farm: number; step: string; probes: Probe[] }) {
  const [shown, more] = useMore(probes, 8);
  return (
    <tbody>
      <tr><td colSpan={3}><code>{step}</code></td></tr>
      {shown.map((p) => (
        <tr class="sub">
          <td class="nowrap">{p.sensor_name ?? capital(within({ ...p, farm }))}</td>
          <td class="num">{number(p.value, 5)}</td>
          <td class="quiet wide">{p.note}</td>
        </tr>
      ))}
      {more && <tr><td colSpan={3}>{more}</td></tr>}
    </tbody>
  );
}

export function WhyNot({ rule }: { rule: Rule }) {
  const [at, setAt] = useState<Place>();
  const { data, error, settled } = useLoad<Probe[]>(at && `/rules/${rule.id}/probe${query({ ...at })}`, { every: 2000 });
  return (
    <Card title="Why didn't it fire?">
      <form class="buttons body" onInput={() => setAt(undefined)} onSubmit={(e) => setAt(placeFrom(fieldsOf(e).place))}>
        <TurbineSelect name="place" farms={rule.coverage!.farms.map((f) => f.farm)} />
        <button>Show each step now</button>
        {at && !settled && <span class="quiet">Asking the farm…</span>}
      </form>
      <Problem error={error} />
      {data && !error && <table>{[...Map.groupBy(data, (p) => p.step)].map(([step, probes]) => <Step key={step} farm={at!.farm} step={step} probes={probes} />)}</table>}
    </Card>
  );
}
