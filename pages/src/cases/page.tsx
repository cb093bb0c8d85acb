// One case: its words, its alerts, its files and its export.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Condition, SnapshotState } from "../alerts/condition";
import { Asked } from "../byhand/list";
import { call, useLoad } from "../lib/api";
import { useDraft } from "../lib/drafts";
import { Card, Conflict, Field, FormDialog, Problem, SeverityMark, Unsaved, useAction, useMore } from "../lib/parts";
import { go, useTitle } from "../lib/router";
import { useSite } from "../lib/site";
import type { Alert, Case, CaseDetail, CaseRequest } from "../lib/types";
import { count, place, ruleName, turbinesOf, valueOf, what, when } from "../lib/words";
import { sizeOf } from "./choose";
import { Evidence, Files } from "./files";
import { CaseState } from "./list";

const labels = { title: "Title", work_order: "Work order", cause: "Cause", note: "Private note" };
type Text = keyof typeof labels;

const wordsOf = ({ title, work_order, cause, note, version }: Case): Pick<Case, Text | "version"> => ({ title, work_order, cause, note, version });

interface Part { of: CaseDetail; change(request: CaseRequest): Promise<void> }

function Words({ of: c, change }: Part): VNode {
  const { operates } = useSite();
  const [draft, setDraft] = useDraft<{ changes: Partial<Record<Text, string>>; version: number }>(`/cases/${c.id}`);
  const { busy, error, submit } = useAction();
  const touched = Object.keys(draft?.changes ?? {}) as Text[];
  const conflict = !!draft && !busy && draft.version !== c.version;
  const bound = (name: Text) => ({
    value: draft?.changes[name] ?? c[name] ?? "",
    onInput: (e: { currentTarget: { value: string } }): void => setDraft({ changes: { ...draft?.changes, [name]: e.currentTarget.value }, version: draft?.version ?? c.version }),
  });
  return (
    <form class="card body" onSubmit={submit(() => change({ ...draft!.changes, version: draft!.version }).then(() => setDraft()))}>
      <fieldset class="stack" disabled={!operates || busy}>
        <div class="case-words">
          <Field label={labels.title}><input required maxLength={200} {...bound("title")} /></Field>
          <Field label={labels.work_order}><input maxLength={200} {...bound("work_order")} /></Field>
          <Field label={labels.cause}><textarea rows={3} maxLength={4000} {...bound("cause")} /></Field>
          <Field label={labels.note}><textarea rows={3} maxLength={4000} placeholder="It stays out of exports, unless you ask for it" {...bound("note")} /></Field>
        </div>
        {conflict && (
          <Conflict what="Somebody changed the case's words" mine={touched.map((name) => labels[name].toLowerCase()).join(" and ")} keep={() => setDraft({ ...draft, version: c.version })} discard={() => setDraft()}>
            {touched.map((name) => <p>{labels[name]}: <q>{c[name]}</q></p>)}
          </Conflict>
        )}
        <Problem error={error} />
        <div class="buttons">
          {operates && <button disabled={!draft || conflict}>Save</button>}
          {draft ? <Unsaved discard={() => setDraft()} /> : <span class="quiet">Opened by {c.opened_by} at {when(c.opened)} UTC. Last changed by {c.changed_by} at {when(c.changed)} UTC.</span>}
        </div>
      </fieldset>
    </form>
  );
}

function Row({ alert: a, children }: { alert: Alert; children?: VNode | false }): VNode {
  return (
    <tr>
      <td>{!a.by_hand && <SeverityMark severity={a.severity} />}</td>
      <td class="nowrap"><a href={`/alerts/${a.id}`}>{when(a.time)}</a></td>
      <td>{a.by_hand ? `Farm ${a.farm}, ${turbinesOf(a.farm, a.by_hand.turbines)}` : place(a)}</td>
      <td>{a.by_hand ? <Asked alert={a} asked={a.by_hand} /> : <>{ruleName(a)}<p class="quiet">{what(a)}</p></>}</td>
      <td class="num">{!a.by_hand && (a.standing === "withdrawn" ? <s class="quiet">{valueOf(a)}</s> : valueOf(a))}</td>
      <td>{!a.by_hand && <Condition alerts={[a]} />}</td>
      <td><SnapshotState state={a.state} farm={a.farm} /></td>
      <td class="num">{children}</td>
    </tr>
  );
}

function Alerts({ of: c, change }: Part): VNode {
  const { operates, showDialog } = useSite();
  const [shown, more] = useMore(c.alerts.toReversed(), 50), [linked, moreLinked] = useMore(c.snapshots.toReversed(), 10);
  const ask = (id: string, a?: Alert): void => {
    const isLike = (other: Alert): boolean => !!a && other.rule === a.rule && other.turbine === a.turbine && other.time > a.time;
    const followers = c.taken_in.includes(id) ? [] : c.alerts.filter((other) => c.taken_in.includes(other.id) && (!a || isLike(other)));
    showDialog(
      <FormDialog title="Remove this alert from the case" verb="Remove" act={() => change({ remove: [id] })}>
        <p>{a ? `${ruleName(a)}, ${place(a)}, at ${when(a.time)} UTC` : `Alert ${id}`}.{c.hold && " The case's hold will no longer keep it."}</p>
        {followers.length > 0 && <p><b>Alerts that were taken in only because of this one leave with it: up to {count(followers.length)} of those listed.</b></p>}
      </FormDialog>,
    );
  };
  const remove = (id: string, a?: Alert) => operates && <button class="small" onClick={() => ask(id, a)}>Remove…</button>;
  return (
    <>
      <Card title="Alerts" id="alerts" aside={sizeOf(c)}>
        {c.gone.map((id) => <p key={id} class="body">Headquarters no longer has alert {id}. {remove(id)}</p>)}
        {c.alerts.length === 0 ? <p class="empty">Press Case… beside an alert to add it.</p> : (
          <table class="cases">
            <thead><tr><th>Severity</th><th>Time (UTC)</th><th>Where</th><th>What</th><th class="num">Value</th><th>Now</th><th>Snapshot</th><th /></tr></thead>
            <tbody>{shown.map((a) => <Row key={a.id} alert={a}><>{c.taken_in.includes(a.id) && <span class="quiet">Taken in </span>}{remove(a.id, a)}</></Row>)}</tbody>
          </table>
        )}
        {more}
      </Card>
      {c.snapshots.length > 0 && (
        <Card title="Linked snapshots" id="linked" aside={count(c.snapshots.length, "snapshot")}>
          <table class="cases"><tbody>{linked.map((a) => <Row key={a.id} alert={a} />)}</tbody></table>
          {moreLinked}
        </Card>
      )}
    </>
  );
}

export function CasePage({ id }: { id: string }): VNode {
  const { operates, writesRules, showDialog } = useSite();
  const { data: loaded, error, reload } = useLoad<CaseDetail>(`/cases/${id}`, { every: 3000 });
  const [saved, setSaved] = useState<Case>();
  const c = loaded && saved?.id === id && saved.version > loaded.version ? { ...loaded, ...wordsOf(saved) } : loaded;
  const action = useAction();
  useTitle(c?.title ?? "Case");
  if (!c || error?.status === 404) return <Problem error={error} />;
  const change = (request: CaseRequest): Promise<void> => call<Case>("PATCH", `/cases/${id}`, request).then(setSaved).finally(reload);
  const toggle = (label: string, request: CaseRequest) => <button class="small" disabled={action.busy} onClick={() => action.run(() => change(request))}>{label}</button>;
  const remove = (): void => showDialog(
    <FormDialog title="Delete this case" verb="Delete case" act={() => call("DELETE", `/cases/${id}`).then(() => go("/cases"))}><p>Its words and its {count(c.files.length, "file")} will be gone for good. Its alerts stay.</p></FormDialog>,
  );
  return (
    <article>
      <div class="title case-title">
        <h1><a href="/cases">Cases</a> / {c.title}</h1>
        <span class="quiet">Farm {c.farm}</span>
        <CaseState of={c} />
        {operates && (
          <span class="buttons">
            {!c.closed && toggle(c.follow ? "Stop taking in alerts" : "Take in later alerts", { follow: !c.follow })}
            {toggle(c.hold ? "Lift the hold" : "Hold", { hold: !c.hold })}
            {toggle(c.closed ? "Open it again" : "Close the case", { closed: !c.closed })}
            {writesRules && !c.hold && <button class="small" onClick={remove}>Delete…</button>}
          </span>
        )}
      </div>
      <Problem error={action.error ?? error} />
      <Words of={c} change={change} />
      <Alerts of={c} change={change} />
      <div class="columns"><Files of={c} changed={reload} /><Evidence of={c} /></div>
    </article>
  );
}
