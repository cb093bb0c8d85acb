// Links from a snapshot to those that people asked for as more of it.
import type { VNode } from "preact";
import { query, useLoad } from "../lib/api";
import type { Alert, AlertPage } from "../lib/types";
import { instant, millis, when } from "../lib/words";

const weekMs = 7 * 86_400_000;

export function MoreOf({ alert }: { alert: Alert }): VNode {
  const at = millis(alert.time), near = { since: instant(at - weekMs), until: instant(at + weekMs) };
  const { data } = useLoad<AlertPage>(`/alerts${query({ by_hand: "true", ...near, limit: 1000 })}`, { every: 30_000 });
  const more = data?.alerts.filter(({ by_hand }) => by_hand?.more_of && [alert.id, alert.snapshot].includes(by_hand.more_of)) ?? [];
  return <>{more.map((a) => <a key={a.id} class="tag plain more-of" href={`/alerts/${a.id}`} title={a.by_hand!.note}>More, by {a.by_hand!.by} at {when(a.raised)}</a>)}</>;
}
