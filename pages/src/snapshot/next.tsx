// Working through the alerts that have no verdict.
import type { VNode } from "preact";
import { call, query } from "../lib/api";
import { Problem, useAction } from "../lib/parts";
import { go } from "../lib/router";
import type { Alert, AlertPage } from "../lib/types";

/** Goes back in time, and then begins again with the newest. */
export function NextUnjudged({ alert, before }: { alert: Alert; before: string }): VNode {
  const { busy, error, run } = useAction();
  const find = async (until?: string): Promise<Alert | undefined> => {
    const { alerts } = await call<AlertPage>("GET", `/alerts${query({ verdict: "none", until, limit: 200 })}`);
    return alerts.find((a) => (until ? a.time < alert.time || a.id < alert.id : a.id !== alert.id));
  };
  const open = async (): Promise<void> => {
    const next = (await find(alert.time)) ?? (await find(before)) ?? (await find());
    if (!next) throw new Error("every other alert has a verdict");
    go(`/alerts/${next.id}`);
  };
  return <><Problem error={error} /><button class="small" disabled={busy} onClick={() => run(open)}>Next with no verdict</button></>;
}
