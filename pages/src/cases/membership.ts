// Which cases have which alerts. All the rows of a page are asked about together.
import { useEffect, useState } from "preact/hooks";
import { call, query } from "../lib/api";
import type { Case, CasePage } from "../lib/types";

const atOnce = 200, every = 10_000;
const listeners = new Map<(cases: Case[]) => void, string>();
let timer: number | undefined, round = 0;

async function ask(): Promise<void> {
  const ids = [...new Set(listeners.values())], own = ++round;
  timer = ids.length ? setTimeout(ask, every) : undefined;
  for (let i = 0; i < ids.length; i += atOnce) {
    const some = ids.slice(i, i + atOnce);
    const page = await call<CasePage>("GET", `/cases${query({ alert: some, limit: 1000 })}`).catch(() => undefined); // The frame says when the machine can't answer.
    if (!page || own !== round) return;
    for (const [tell, id] of listeners) if (some.includes(id)) tell(page.cases.filter((c) => c.matches?.includes(id)));
  }
}

/** Asks again, once the rows that are being drawn have all joined. */
export function casesChanged(): void {
  clearTimeout(timer);
  timer = setTimeout(ask, 50);
}

export function useCasesOf(alert: string): Case[] {
  const [cases, setCases] = useState<Case[]>([]);
  useEffect(() => {
    const tell = (found: Case[]): void => setCases((old) => (old.length || found.length ? found : old));
    listeners.set(tell, alert);
    casesChanged();
    return () => void listeners.delete(tell);
  }, [alert]);
  return cases;
}
