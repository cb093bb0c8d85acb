// Making a shelf: for the subject of some alerts, or for any turbine or rule.
import type { ComponentChildren, VNode } from "preact";
import { useState } from "preact/hooks";
import { call } from "../lib/api";
import { Field, FormDialog } from "../lib/parts";
import { useSite } from "../lib/site";
import { TurbineSelect, type Place } from "../lib/turbines";
import type { Alert, Rule, Shelf } from "../lib/types";
import { instant, placeWords, ruleName } from "../lib/words";

type Subject = Pick<Shelf, "farm" | "turbine" | "rule">;

function ShelveDialog({ subject, done, children }: { subject: Subject; done(): void; children: ComponentChildren }): VNode {
  const shelve = ({ until, reason }: Record<string, string>): Promise<void> => call("POST", "/shelves", { ...subject, reason, until: `${until}:00Z` }).then(done);
  const [inFourHours] = useState(() => instant(Date.now() + 4 * 3_600_000).slice(0, 16));
  return (
    <FormDialog title="Shelve" verb="Shelve" act={shelve}>
      <p class="quiet">Shelved alerts don't ring. They are still recorded, with their snapshots.</p>
      {children}
      <Field label="Until (UTC)"><input name="until" type="datetime-local" defaultValue={inFourHours} required /></Field>
      <Field label="Reason, for the next shift"><input name="reason" maxLength={500} required autofocus /></Field>
    </FormDialog>
  );
}

export function ShelveAlerts({ alerts, done }: { alerts: Alert[]; done(): void }): VNode {
  const [chosen, choose] = useState(0);
  const a = alerts[0], { farm, turbine, rule } = a;
  const oneTurbine = turbine && alerts.every((other) => other.turbine === turbine);
  const choices = [
    ...(oneTurbine ? [
      { label: `This rule on ${placeWords(a)}`, shelf: { farm, turbine, rule } },
      { label: `Every rule on ${placeWords(a)}`, shelf: { farm, turbine } },
    ] : []),
    ...[...new Map(alerts.map((other) => [other.rule, other])).values()].map((other) => ({ label: `“${ruleName(other)}” on all of farm ${farm}`, shelf: { farm, rule: other.rule } })),
  ];
  return (
    <ShelveDialog subject={choices[chosen].shelf} done={done}>
      <Field label="What">
        <select value={chosen} onInput={(e) => choose(Number(e.currentTarget.value))}>{choices.map((c, i) => <option value={i}>{c.label}</option>)}</select>
      </Field>
    </ShelveDialog>
  );
}

/** Needs no alert, as when a crew is about to work on a turbine. It starts from what the list is searched by. */
export function ShelveAny({ rules, from, done }: { rules: Rule[]; from: Subject; done(): void }): VNode {
  const { farms } = useSite();
  const onlyFarm = farms.length === 1 ? farms[0].id : 0;
  const [at, setAt] = useState<Place>({ farm: from.farm || onlyFarm, turbine: from.farm || onlyFarm ? (from.turbine ?? 0) : 0 });
  const [rule, setRule] = useState(rules.some((r) => r.id === from.rule) ? from.rule : 0);
  return (
    <ShelveDialog subject={{ ...at, rule }} done={done}>
      {!onlyFarm && (
        <Field label="Farm">
          <select value={at.farm} onInput={(e) => setAt({ farm: Number(e.currentTarget.value), turbine: 0 })}>
            <option value={0}>Every farm</option>
            {farms.map((f) => <option key={f.id} value={f.id}>Farm {f.id} {f.name}</option>)}
          </select>
        </Field>
      )}
      <Field label="Turbine">
        <TurbineSelect farms={at.farm ? [at.farm] : undefined} none={rule ? "Every turbine" : undefined} value={at} choose={(next) => setAt({ ...next, farm: next.farm || at.farm })} />
      </Field>
      <Field label="Rule">
        <select value={rule} onInput={(e) => setRule(Number(e.currentTarget.value))}>
          <option value={0}>Every rule</option>
          {rules.map((r) => <option key={r.id} value={r.id}>{r.name}</option>)}
        </select>
      </Field>
    </ShelveDialog>
  );
}
