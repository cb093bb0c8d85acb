// Puts alerts into a case, in two presses: one for the dialog, and one for the case.
import type { VNode } from "preact";
import { useMemo, useRef, useState } from "preact/hooks";
import { call, newKey, query, useLoad } from "../lib/api";
import { Field, FormDialog, Problem, useAction } from "../lib/parts";
import { useSite } from "../lib/site";
import type { Alert, Case, CasePage } from "../lib/types";
import { capital, count, ruleName, turbinesOf, within } from "../lib/words";
import { casesChanged, useCasesOf } from "./membership";

export const sizeOf = (c: Case): string => `${c.more ? "over " : ""}${count(c.count, "alert")}`;

function titleFor([first, ...others]: Alert[]): string {
  const where = others.every((a) => a.turbine === first.turbine) && first.turbine ? within({ ...first, feeder: undefined }) : `farm ${first.farm}`;
  return capital(`${where}: ${first.by_hand ? "snapshot by hand" : ruleName(first)}`).slice(0, 200);
}

function ChooseDialog({ alerts }: { alerts: Alert[] }): VNode {
  const { showDialog } = useSite();
  const [words, setWords] = useState("");
  const { farm, turbine } = alerts[0], add = alerts.map((a) => a.id), key = useMemo(newKey, []);
  const { data, error } = useLoad<CasePage>(`/cases${query({ farm, closed: "false", words })}`, { keep: true });
  const joining = useAction(), titleBox = useRef<HTMLInputElement>(null);
  const isNear = (c: Case): number => Number(c.turbines.includes(turbine ?? 0));
  const join = (c: Case) => joining.run(async () => {
    await call("PATCH", `/cases/${c.id}`, { add });
    casesChanged();
    if (titleBox.current) showDialog(); // Or else it has been closed, and another may be open.
  });
  const open = ({ title, follow }: Record<string, string>) => call("POST", "/cases", { title, follow: !!follow, add, key }).then(casesChanged);
  return (
    <FormDialog title={`Put ${count(alerts.length, "alert")} into a case`} verb="Open a new case" act={open} disabled={joining.busy}>
      <Field label="Title of a new case"><input ref={titleBox} name="title" defaultValue={titleFor(alerts)} maxLength={200} required /></Field>
      <label><input type="checkbox" name="follow" /> Take in later alerts of the same turbine and rule</label>
      <Problem error={joining.error ?? error} />
      {(words || (data?.cases.length ?? 0) > 6) && (
        <input type="search" aria-label="Find a case" placeholder="Find a case" value={words} onInput={(e) => setWords(e.currentTarget.value)} onKeyDown={(e) => e.key === "Enter" && e.preventDefault()} />
      )}
      {!!data?.cases.length && (
        <div class="case-choices" role="group" aria-label="Open cases">
          <span class="quiet">Or add to one of farm {farm}'s open cases{data.next && ", of which these are the latest"}:</span>
          {data.cases.toSorted((a, b) => isNear(b) - isNear(a)).map((c) => (
            <button key={c.id} type="button" disabled={joining.busy} onClick={() => join(c)}>
              <b>{c.title}</b> <span class="quiet">{[c.turbines.length && turbinesOf(farm, c.turbines), sizeOf(c), c.work_order].filter(Boolean).join(" · ")}</span>
            </button>
          ))}
        </div>
      )}
    </FormDialog>
  );
}

function Links({ alert }: { alert: Alert }): VNode {
  return <>{useCasesOf(alert.id).map((c) => <a key={c.id} class="tag plain case-tag" href={`/cases/${c.id}`} title={c.title}>Case: {c.title}</a>)}</>;
}

/** Names the cases of the first of some alerts. Only headquarters has any. */
export const CaseLinks = ({ alerts }: { alerts: Alert[] }): VNode | null => (useSite().atHQ ? <Links alert={alerts[0]} /> : null);

export function CaseButton({ alerts, small }: { alerts: Alert[]; small?: boolean }): VNode | null {
  const { atHQ, operates, showDialog } = useSite();
  return atHQ && operates ? <button class={small ? "small case-button" : ""} onClick={() => showDialog(<ChooseDialog alerts={alerts} />)}>Case…</button> : null;
}
