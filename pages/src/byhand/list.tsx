// The Snapshots page: those that people have taken by hand, and the linked ones.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, Problem, Tag, type Tone } from "../lib/parts";
import { useTitle } from "../lib/router";
import type { Alert, AlertPage, ByHand, State } from "../lib/types";
import { between, capital, duration, turbinesOf, when } from "../lib/words";
import { AskButton } from "./ask";

const pageSize = 100;
const tones: Record<State, Tone> = { pending: "busy", collecting: "busy", partial: "warn", complete: "good" };

/** Says who asked for a snapshot, and what it adds to. */
export function Asked({ alert, asked }: { alert: Alert; asked: ByHand }): VNode {
  const source = asked.more_of && `/${asked.more_of.startsWith("a") ? "alerts" : "snapshots"}/${asked.more_of}`;
  if (asked.rule) return <span>Recorded by <a href={`/rules/${asked.rule}`}>rule {asked.rule}</a></span>;
  if (asked.reason === "oddest") return <span>The oddest other sensors around <a href={source}>an alert</a></span>;
  if (asked.reason) return <span>The {asked.reason} of <a href={source}>an alert's fault</a></span>;
  return <span>Asked for by {asked.by} at {when(alert.raised)} UTC{source && <>, as more of <a href={source}>an earlier snapshot</a></>}</span>;
}

function Row({ alert, asked }: { alert: Alert; asked: ByHand }): VNode {
  return (
    <tr>
      <td class="nowrap"><a href={`/alerts/${alert.id}`}>{when(alert.time)}</a></td>
      <td>Farm {alert.farm}, {turbinesOf(alert.farm, asked.turbines)}</td>
      <td class="num">{duration(between(asked.window.after, asked.window.through))}</td>
      <td><Tag tone={tones[alert.state]}>{capital(alert.state)}</Tag> {alert.waits_for_farm && <Tag tone="warn">Not yet delivered</Tag>}</td>
      <td><Asked alert={alert} asked={asked} /></td>
      <td>{asked.note}</td>
    </tr>
  );
}

function List({ id, title, aside, search }: { id: string; title: string; aside: string; search: Record<string, string> }): VNode {
  const [limit, setLimit] = useState(pageSize);
  const { data, error } = useLoad<AlertPage>(`/alerts${query({ ...search, limit })}`, { every: 2000, keep: true });
  return (
    <>
      <Problem error={error} />
      {data && (data.alerts.length > 0 || search.by_hand) && (
        <Card id={id} title={title} aside={aside}>
          {data.alerts.length === 0 ? <p class="empty">None yet.</p> : (
            <table class={id}>
              <thead><tr><th>Time (UTC)</th><th>Where</th><th class="num">Length</th><th>State</th><th>{search.by_hand ? "Who" : "Why"}</th><th>Note</th></tr></thead>
              <tbody>{data.alerts.map((alert) => <Row key={alert.id} alert={alert} asked={alert.by_hand!} />)}</tbody>
            </table>
          )}
          {data.next && <button class="more" onClick={() => setLimit(limit + pageSize)}>Load older ones</button>}
        </Card>
      )}
    </>
  );
}

export function ByHandPage(): VNode {
  useTitle("Snapshots");
  return (
    <>
      <div class="title"><h1>Snapshots</h1><AskButton /></div>
      <List id="by-hand" title="Taken by hand" aside="An alert's snapshot opens from the alert." search={{ by_hand: "true" }} />
      <List id="linked" title="Linked" aside="Farms take these of their own accord." search={{ linked: "true" }} />
    </>
  );
}
