// Changing one limit on several rules at once.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call } from "../lib/api";
import { Field, FormDialog, useMore } from "../lib/parts";
import type { Rule } from "../lib/types";
import { count } from "../lib/words";

const decimal = String.raw`-?\d+(?:\.\d+)?`;
/** Quoted text and comments are matched only so that what they hold is left alone. */
const alertStep = /"[^"\n]*"|#.*|(?<=(?:^|\|)\s*)((?:warn|alert|critical)\b[^|#"\n]*)/gim;
const limit = new RegExp(String.raw`(?<=(?:\b(?:above|below|over|under|outside|between|to|and|least|most)\s+|[<>]=?\s*))${decimal}(?![\d.,])`, "gi");

/** Returns a rule's text with a new number wherever an alert's limit is the old one. */
function withLimit(text: string, from: string, to: string): string {
  return text.replaceAll(alertStep, (all: string, step?: string) => step?.replaceAll(limit, (n) => (Number(n) === Number(from) ? to : n)) ?? all);
}

export function ChangeLimit({ rules }: { rules: Rule[] }): VNode {
  const [from, setFrom] = useState(""), [to, setTo] = useState("");
  const [spared, setSpared] = useState<number[]>([]);
  const changed = from && to ? rules.map((rule) => ({ rule, text: withLimit(rule.text, from, to) })).filter(({ rule, text }) => text !== rule.text) : [];
  const chosen = changed.filter(({ rule }) => !spared.includes(rule.id));
  const [shown, more] = useMore(changed, 20);
  const act = ({ confirm }: Record<string, string>): Promise<unknown> =>
    call("POST", "/rules/apply", { confirm: Boolean(confirm), rules: chosen.map(({ rule: { name, trial, version }, text }) => ({ name, text, trial, version, source: name })) });
  return (
    <FormDialog title="Change a limit" verb={`Change ${count(chosen.length, "rule")}`} disabled={!chosen.length} act={act}>
      <p>It looks among the {count(rules.length, "rule")} of the list, and each keeps its unit. All of the changes are made, or none.</p>
      <Field label="From"><input type="number" step="any" value={from} onInput={(e) => setFrom(e.currentTarget.value)} required /></Field>
      <Field label="To"><input type="number" step="any" value={to} onInput={(e) => setTo(e.currentTarget.value)} required /></Field>
      {shown.map(({ rule: { id, name }, text }) => (
        <div key={id}>
          <label><input type="checkbox" checked={!spared.includes(id)} onInput={(e) => setSpared(e.currentTarget.checked ? spared.filter((other) => other !== id) : [...spared, id])} /> {name}</label>
          <pre>{text}</pre>
        </div>
      ))}
      {more}
      {chosen.length > 0 && <p class="verdict ask"><b>This ends those rules' active alerts</b>, acknowledged or not. A fault that has passed is not raised again.</p>}
      <label><input type="checkbox" name="confirm" /> Go ahead even if a new limit looks doubtful</label>
    </FormDialog>
  );
}
