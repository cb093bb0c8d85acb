// The Cases page.
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { query, useLoad } from "../lib/api";
import { Card, Problem, Tag } from "../lib/parts";
import { useRemembered, useTitle } from "../lib/router";
import type { Case, CasePage } from "../lib/types";
import { turbinesOf, when } from "../lib/words";
import { sizeOf } from "./choose";

const pageSize = 100, maxPage = 1000;

export const CaseState = ({ of: c }: { of: Case }): VNode => (
  <>{c.closed && <Tag>Closed</Tag>} {c.hold && <Tag tone="good">On hold</Tag>} {c.follow && <Tag tone="busy">Takes in later alerts</Tag>}</>
);

function List({ title, closed, words }: { title: string; closed: boolean; words: string }): VNode {
  const [limit, setLimit] = useState(pageSize);
  const { data, error } = useLoad<CasePage>(`/cases${query({ closed: String(closed), words, limit })}`, { every: 5000, keep: true });
  const none = words ? "None matches." : closed ? "None yet." : "None. To open one, press Case… beside an alert.";
  return (
    <Card title={title}>
      <Problem error={error} />
      {data && (data.cases.length === 0 ? <p class="empty">{none}</p> : (
        <table class="cases">
          <thead><tr><th>Case</th><th>Where</th><th class="num">Has</th><th>Latest alert (UTC)</th><th>Work order</th><th /></tr></thead>
          <tbody>
            {data.cases.map((c) => (
              <tr key={c.id}>
                <td><a href={`/cases/${c.id}`}>{c.title}</a>{c.cause && <p class="quiet case-cause">{c.cause}</p>}</td>
                <td>Farm {c.farm}{c.turbines.length > 0 && `, ${turbinesOf(c.farm, c.turbines)}`}</td>
                <td class="num">{sizeOf(c)}</td>
                <td>{c.last && when(c.last)}</td>
                <td>{c.work_order}</td>
                <td><CaseState of={c} /></td>
              </tr>
            ))}
          </tbody>
        </table>
      ))}
      {data?.next && (limit < maxPage ? <button class="more" onClick={() => setLimit(limit + pageSize)}>Load older ones</button> : <p class="empty">Search to find older ones.</p>)}
    </Card>
  );
}

export function CasesPage({ search }: { search: URLSearchParams }): VNode {
  const [words, setWords] = useState(search.get("words") ?? "");
  useRemembered({ words: words || undefined });
  useTitle("Cases");
  return (
    <>
      <div class="title">
        <h1>Cases</h1>
        <input type="search" class="case-search" aria-label="Search cases" placeholder="Title, cause or work order" value={words} onInput={(e) => setWords(e.currentTarget.value)} />
      </div>
      <List title="Open" closed={false} words={words} />
      <List title="Closed" closed words={words} />
    </>
  );
}
