// Changing one limit on several rules at once.
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { call, type ApiError } from "../lib/api";
import { Field, FormDialog, Problem, useMore } from "../lib/parts";
import type { NewLimit, Rule } from "../lib/types";
import { count } from "../lib/words";

const pauseMs = 200;

/** Asks for the rules' new texts once typing pauses. It gives nothing that is of other limits than these. */
function useNewLimits(rules: Rule[], from: string, to: string): { found?: NewLimit[]; error?: Error } {
  const [got, setGot] = useState<{ rules: Rule[]; from: string; to: string; found?: NewLimit[]; error?: Error }>();
  useEffect(() => {
    if (!from.trim() || !to.trim()) return;
    let wanted = true;
    const timer = setTimeout(async () => {
      const result = await call<NewLimit[]>("POST", "/rules/limits", { texts: rules.map((rule) => rule.text), names: rules.map((rule) => rule.name), from, to }).then((found) => ({ found }), (error: Error) => ({ error }));
      if (wanted) setGot({ rules, from, to, ...result });
    }, pauseMs);
    return () => {
      wanted = false;
      clearTimeout(timer);
    };
  }, [rules, from, to]);
  return got?.rules === rules && got.from === from && got.to === to ? got : {};
}

/** A text whose numbers have changed, with each old one struck out before the new. */
function Marked({ old, text }: { old: string; text: string }): VNode {
  const number = /(\d+(?:[.,'’]\d+)*)/, before = old.split(number), after = text.split(number);
  if (before.length !== after.length) return <mark>{text}</mark>;
  return <>{after.map((part, i) => (part === before[i] ? part : <><del>{before[i]}</del><mark>{part}</mark></>))}</>;
}

export function ChangeLimit({ listed }: { listed: Rule[] }): VNode {
  const [rules, setRules] = useState(listed);
  const [from, setFrom] = useState(""), [to, setTo] = useState("");
  const [ticks, setTicks] = useState<Record<number, boolean>>({});
  const { found, error } = useNewLimits(rules, from, to);
  const changed = (found ?? []).map((one, i) => ({ ...one, rule: rules[i] })).filter(({ rule, text }) => text !== rule.text);
  const sorts = new Set(changed.flatMap((one) => one.sorts ?? []));
  const isTicked = (id: number): boolean => ticks[id] ?? sorts.size === 1, chosen = changed.filter(({ rule }) => isTicked(rule.id));
  const [shown, more] = useMore(changed, 20);
  const act = ({ confirm }: Record<string, string>): Promise<unknown> =>
    call("POST", "/rules/apply", { confirm: Boolean(confirm), rules: chosen.map(({ rule: { name, trial, version }, text, name: new_name }) => ({ name, new_name, text, trial, version, source: name })) })
      .catch(async (refusal: ApiError) => {
        // After somebody else's edit, the preview is made again from the rules as they are.
        if (refusal.status === 409) setRules((await call<Rule[]>("GET", "/rules")).filter((rule) => listed.some(({ id }) => id === rule.id)));
        throw refusal;
      });
  return (
    <FormDialog title="Change a limit" verb={`Change ${count(chosen.length, "rule")}`} disabled={!chosen.length} act={act}>
      <p>It looks among the {count(rules.length, "rule")} of the list, and each keeps its unit. All of the changes are made, or none.</p>
      <Field label="From"><input value={from} onInput={(e) => setFrom(e.currentTarget.value)} required /></Field>
      <Field label="To"><input value={to} onInput={(e) => setTo(e.currentTarget.value)} required /></Field>
      <Problem error={error} />
      {found && !changed.length && <p class="quiet">That changes none of these rules.</p>}
      {sorts.size > 1 && <p class="verdict ask">These limits test different things, or are in different units. Tick the rules that you mean, or write the unit after the number in From.</p>}
      {shown.map(({ rule: { id, ...old }, name, text, sorts: own }) => (
        <div key={id}>
          <label><input type="checkbox" checked={isTicked(id)} onInput={(e) => setTicks({ ...ticks, [id]: e.currentTarget.checked })} /> <Marked old={old.name} text={name ?? old.name} /> {sorts.size > 1 && <span class="quiet">({own?.join("; ")})</span>}</label>
          <pre><Marked old={old.text} text={text} /></pre>
        </div>
      ))}
      {more}
      {chosen.length > 0 && <p class="verdict ask"><b>This ends those rules' active alerts</b>, acknowledged or not. A fault that has passed is not raised again.</p>}
      <label><input type="checkbox" name="confirm" /> Go ahead even if a new limit looks doubtful</label>
    </FormDialog>
  );
}
