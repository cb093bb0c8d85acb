// Writing or changing a rule, without losing one's own text or overwriting somebody else's.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { call, query } from "../lib/api";
import { useDraft } from "../lib/drafts";
import { Conflict, Field, FormDialog, Problem, Unsaved, useAction } from "../lib/parts";
import { go, useRemembered } from "../lib/router";
import { useSite } from "../lib/site";
import type { Rule, RuleChange } from "../lib/types";
import { count, when } from "../lib/words";
import { ReadBack, Starters, useCheck } from "./check";
import { Editor } from "./editor";
import { EndsAlerts, EndsAnyAlerts } from "./ending";
import { TryOnPast } from "./past";
import { TryOnVerdicts } from "./verdicts";

type Wording = Pick<Rule, "text" | "name" | "trial">;

/** An edit, and the rule as it was when the edit began. */
export interface RuleDraft { text: string; name: string; base: Wording }

const wordingOf = ({ text, name, trial }: Wording): Wording => ({ text, name, trial });
const same = (a: Wording, b: Wording): boolean => a.text === b.text && a.name === b.name && !a.trial === !b.trial;

function Remove({ rule }: { rule: Rule }): VNode {
  const remove = (): Promise<void> => call("DELETE", `/rules/${rule.id}${query({ version: rule.version })}`).then(() => go("/rules"));
  return (
    <FormDialog title="Remove this rule?" verb="Remove" act={remove}>
      <p>Each farm stops watching for it as soon as its link allows. Its alerts and snapshots stay, and you can bring it back.</p>
      <EndsAnyAlerts rule={rule.id} />
    </FormDialog>
  );
}

function TheirVersion({ rule, change, mine, keep, discard }: { rule: Rule; change?: RuleChange; mine: string[]; keep(): void; discard(): void }): VNode {
  const what = change?.version === rule.version ? `${change.by} saved version ${rule.version} at ${when(change.at)} UTC` : `Version ${rule.version} was saved`;
  return (
    <Conflict what={what} mine={mine.join(" and ")} keep={keep} discard={discard}>
      <p>It is named “{rule.name}”, {rule.trial ? "is on trial" : "is running"}, and reads:</p>
      <pre>{rule.text}</pre>
    </Conflict>
  );
}

interface Props {
  /** Of the page, which names the draft. */
  address: string;
  /** As it is in force. A new rule has none. */
  rule?: Rule;
  lastChange?: RuleChange;
  /** The text that a new rule starts with. */
  copied?: string;
  saved(rule: Rule): void;
}

export function RuleForm({ address, rule, lastChange, copied = "", saved }: Props): VNode {
  const { writesRules, atHQ, showDialog } = useSite();
  const editable = writesRules && atHQ;
  const [kept, setDraft, draftName] = useDraft<RuleDraft>(address, !rule);
  useRemembered({ draft: draftName });
  const draft = editable ? kept : undefined;
  const now = wordingOf(rule ?? { text: copied, name: "" });
  const { text, name, base } = draft ?? { ...now, base: now };
  const edit = (change: Partial<RuleDraft>): void => {
    const next = { text, name, base, ...change };
    const untouched = next.text === now.text && next.name === now.name;
    setDraft(untouched ? undefined : next);
  };

  const { check, current, error: checkError } = useCheck(text);
  const [confirmed, confirm] = useState<string>();
  const { busy, error, run, forget } = useAction();
  const newText = text !== rule?.text;
  const newName = name.trim() !== "" && name !== base.name;
  const dirty = newText || newName;
  const conflict = !!rule && !busy && !same(base, rule);
  const asks = current?.outcome === "ask" && newText;
  const ready = !busy && !conflict && current && current.outcome !== "stop" && (!asks || confirmed === text);
  const save = (trial: boolean) => () => run(async () => {
    const change = { name: newName ? name : undefined, text, trial, confirm: asks, version: rule?.version };
    const send = (dry_run = false): Promise<Rule> => (rule ? call("PATCH", `/rules/${rule.id}`, { ...change, dry_run }) : call("POST", "/rules", change));
    const commit = async (): Promise<void> => {
      const next = await send();
      if (!rule && next.unchanged) throw new Error(`Nothing was added: “${next.name}” has this text already. Change the text, or give this one another name`);
      setDraft();
      saved(next);
    };
    const ends = rule && (await send(true)).ends_alerts;
    if (!ends) return commit();
    showDialog(
      <FormDialog title="Save this change?" verb={`Save and end ${ends > 1 ? "them" : "it"}`} act={() => run(commit)}>
        <EndsAlerts alerts={count(ends, "active alert")} />
      </FormDialog>,
    );
  });
  const keepMine = (): void => {
    forget();
    edit({ base: now, name: newName ? name : now.name, text: text === base.text ? now.text : text });
  };
  const discard = (): void => {
    forget();
    setDraft();
  };
  return (
    <section class="card stack body" inert={busy}>
      <Editor text={text} check={current} readOnly={!editable} changed={(typed) => edit({ text: typed })} />
      {conflict && <TheirVersion rule={rule} change={lastChange} mine={[...(text !== base.text ? ["text"] : []), ...(newName ? ["name"] : [])]} keep={keepMine} discard={discard} />}
      <Problem error={checkError} />
      {check && <div class={`stack ${current ? "" : "old"}`}><ReadBack check={check} fix={editable && current ? (fixed) => edit({ text: fixed }) : undefined} /></div>}
      {!text && editable && <Starters start={(starter) => edit({ text: starter })} />}
      {writesRules && text && <TryOnPast text={text} disabled={!current || current.outcome === "stop"} />}
      {editable && rule && newText && <TryOnVerdicts rule={rule.id} text={text} disabled={!current || current.outcome === "stop"} />}
      {editable ? (
        <>
          <Field label="Name (optional)"><input value={name} maxLength={100} placeholder={rule?.name ?? "Shown with each alert"} onInput={(e) => edit({ name: e.currentTarget.value })} /></Field>
          {asks && <label><input type="checkbox" checked={confirmed === text} onChange={(e) => confirm(e.currentTarget.checked ? text : undefined)} /> Yes, I mean it as written</label>}
          <Problem error={error} />
          <div class="buttons">
            <button class="primary" disabled={!ready || (!dirty && !rule?.trial)} onClick={save(false)}>{!rule || rule.trial ? "Start rule" : "Save changes"}</button>
            <button disabled={!ready || (!dirty && rule?.trial)} onClick={save(true)}>{!rule ? "Start as a trial" : rule.trial ? "Save, still on trial" : "Put on trial"}</button>
            <span class="quiet wide">A trial counts what it would raise, and never rings.</span>
            {rule && <><a class="button" href={`/rules/new?copy=${rule.id}`}>Copy</a><button onClick={() => showDialog(<Remove rule={rule} />)}>Remove…</button></>}
          </div>
          {draft && <Unsaved discard={discard} />}
        </>
      ) : <p class="quiet">{atHQ ? "Changing rules needs the role operator." : "Rules are changed at headquarters."}</p>}
    </section>
  );
}

/** The edit of a rule that has been removed since. */
export function LeftDraft({ address }: { address: string }): VNode | null {
  const [draft, setDraft] = useDraft<RuleDraft>(address);
  if (!draft) return null;
  return (
    <section class="card stack body">
      <p><b>The rule was removed before you saved this edit.</b> Bring the rule back to go on with it.</p>
      <pre>{draft.text}</pre>
      <Unsaved discard={() => setDraft()} />
    </section>
  );
}
