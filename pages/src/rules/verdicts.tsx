// Trying an edit on the snapshots of its rule's reviewed alerts.
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { call } from "../lib/api";
import { Problem, useMore } from "../lib/parts";
import type { VerdictTried, VerdictsTried } from "../lib/types";
import { capital, when } from "../lib/words";

const isAsWanted = (a: VerdictTried): boolean => a.outcome === (a.verdict === "real fault" ? "kept" : "dropped");

function Result({ rule, text }: { rule: number; text: string }): VNode {
  const [tried, setTried] = useState<VerdictsTried>();
  const [error, setError] = useState<Error>();
  useEffect(() => void call<VerdictsTried>("POST", `/rules/${rule}/try`, { text }).then(setTried, setError), []);
  const [shown, more] = useMore(tried?.alerts.filter((a) => !isAsWanted(a)) ?? [], 5);
  if (error) return <Problem error={error} />;
  return (
    <div class="stack">
      <p role="status"><b>{tried?.summary ?? "Trying it."}</b></p>
      {shown.length > 0 && (
        <table>
          <thead><tr><th>To look at</th><th>Verdict</th><th>With the edit</th></tr></thead>
          <tbody>
            {shown.map((a) => (
              <tr key={a.alert}>
                <td><a href={`/alerts/${a.alert}`} target="_blank">{when(a.time)} UTC</a></td>
                <td>{capital(a.verdict)}</td>
                <td>{capital(a.outcome)}{a.why && `: ${a.why}`}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {more}
    </div>
  );
}

export function TryOnVerdicts({ rule, text, disabled }: { rule: number; text: string; disabled: boolean }): VNode {
  const [asked, ask] = useState<{ text: string; at: number }>();
  return (
    <>
      <div class="buttons"><button disabled={disabled} onClick={() => ask({ text, at: Date.now() })}>Try on reviewed alerts</button></div>
      {asked?.text === text && <Result key={asked.at} rule={rule} text={text} />}
    </>
  );
}
