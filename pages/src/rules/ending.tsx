// What a change to a rule does to its active alerts.
import type { VNode } from "preact";
import { useLoad } from "../lib/api";
import type { AlertPage } from "../lib/types";
import { count } from "../lib/words";

const activePath = (rule: number): string => `/alerts?rule=${rule}&active=true`;

export const EndsAlerts = ({ alerts, opening = "This" }: { alerts: string; opening?: string }): VNode => (
  <p class="verdict ask"><b>{opening} ends the rule's {alerts}</b>, acknowledged or not. A fault that has passed is not raised again.</p>
);

/** The same, for a change that can't be tried first. */
export function EndsAnyAlerts({ rule, opening }: { rule: number; opening?: string }): VNode | null {
  const { data } = useLoad<AlertPage>(`${activePath(rule)}&limit=100`, { every: 2000 });
  if (data?.alerts.length === 0) return null;
  return <EndsAlerts opening={opening} alerts={data && !data.next ? count(data.alerts.length, "active alert") : "active alerts"} />;
}
