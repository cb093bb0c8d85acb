// How a search's alerts divide among turbines and codes.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Meter, Problem, useMore } from "../lib/parts";
import { useSite } from "../lib/site";
import type { AlertCounts } from "../lib/types";
import { capital, count, numbered, sentence, when } from "../lib/words";
import type { Search } from "./live";

interface Share { name: string; count: number; link?: string }

function Shares({ of, shares }: { of: string; shares: Share[] }): VNode {
  const [shown, more] = useMore(shares, 10);
  return (
    <div>
      <table aria-label={`Alerts by ${of}`}>
        <thead><tr><th>{capital(of)}</th><th class="num">Alerts</th><th /></tr></thead>
        <tbody>{shown.map((s) => <tr><td>{s.link ? <a href={s.link}>{s.name}</a> : s.name}</td><td class="num">{count(s.count)}</td><td><Meter share={s.count / shares[0].count} /></td></tr>)}</tbody>
      </table>
      {more}
    </div>
  );
}

function Tables({ search }: { search: Search }): VNode {
  const { data, error } = useLoad<AlertCounts>(`/alerts/counts${query(search)}`, { every: 15_000 });
  const unheard = useSite().fleet?.farms.filter((f) => f.alerting === "unknown" && (!search.farm || f.id === Number(search.farm))).map((f) => f.id) ?? [];
  if (!data) return error ? <Problem error={error} /> : <p class="empty">Counting…</p>;
  const link = (more: Record<string, number>): string => `/alerts${query({ ...search, ...Object.fromEntries(Object.entries(more).map(([name, n]) => [name, String(n)])) })}`;
  const turbines = data.turbines.map(({ place, count, farm, turbine }) => ({ name: capital(place), count, link: turbine ? link({ farm, turbine }) : undefined }));
  const codes = data.codes.map(({ sensor = "code", code, word, count }) => ({ name: `${capital(sensor)} ${code}${word ? ` (${word})` : ""}`, count, link: link({ code }) }));
  return (
    <>
      <Problem error={error} />
      <p class="body quiet">
        {data.more ? `The latest ${count(data.count, "alert")}, back to ${when(data.oldest!)} UTC. Older ones are not counted.` : `${count(data.count, "alert")}${unheard.length ? "" : " in all"}.`}
        {data.withdrawn && ` That leaves out ${count(data.withdrawn, "withdrawn alert")}.`}
        {unheard.length > 0 && ` Any that ${numbered("farm", unheard)} may have raised lately are not known here.`}
        {data.problem && ` Some may be lacking: ${sentence(data.problem)}`}
      </p>
      <div class="columns">
        {turbines.length > 0 && <Shares of="turbine" shares={turbines} />}
        {codes.length > 0 && <Shares of="code" shares={codes} />}
      </div>
    </>
  );
}

export function useCounts(search: Search): { button: VNode; card: VNode | false } {
  const [open, setOpen] = useState(false);
  return {
    button: <button class="small" aria-expanded={open} onClick={() => setOpen(!open)}>Counts</button>,
    card: open && <section class="card" id="counts" aria-label="Counts"><Tables search={search} /></section>,
  };
}
