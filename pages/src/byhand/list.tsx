// The Snapshots page: those that people have taken by hand.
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

export function ByHandPage(): VNode {
  useTitle("Snapshots");
  const [limit, setLimit] = useState(pageSize);
  const { data, error } = useLoad<AlertPage>(`/alerts${query({ by_hand: "true", limit })}`, { every: 2000, keep: true });
  return (
    <>
      <div class="title"><h1>Snapshots</h1><AskButton /></div>
      <Problem error={error} />
      {data && (
        <Card title="Taken by hand" aside="An alert's snapshot opens from the alert.">
          {data.alerts.length === 0 ? <p class="empty">None yet.</p> : (
            <table class="by-hand">
              <thead><tr><th>Time (UTC)</th><th>Where</th><th class="num">Length</th><th>State</th><th>Who</th><th>Note</th></tr></thead>
              <tbody>{data.alerts.map((alert) => <Row key={alert.id} alert={alert} asked={alert.by_hand!} />)}</tbody>
            </table>
          )}
          {data.next && <button class="more" onClick={() => setLimit(limit + pageSize)}>Load older ones</button>}
        </Card>
      )}
    </>
  );
}
