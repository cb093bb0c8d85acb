// What the text of a rule means, or what is wrong with it.
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { call } from "../lib/api";
import { Problem, useAction } from "../lib/parts";
import type { Check } from "../lib/types";

const pauseMs = 200, sentences = new Intl.Segmenter("en", { granularity: "sentence" });
/** A check asks every farm for its readings, so it is not repeated more often. */
const refreshMs = 5000;

interface Checked {
  /** The last result, which stays until the next has come. */
  check?: Check;
  /** The same, if it is of the text as it stands. */
  current?: Check;
  error?: Error;
}

/** Checks a text once typing pauses, and again while it is in sight: the check says what is true right now. */
export function useCheck(text: string): Checked {
  const [got, setGot] = useState<{ text: string; check?: Check; error?: Error }>();
  useEffect(() => {
    if (!text.trim()) return setGot(undefined);
    let wanted = true, asking = false, timer: number;
    const ask = async (): Promise<void> => {
      if (asking || document.hidden) return;
      clearTimeout(timer);
      asking = true;
      const result = await call<Check>("POST", "/rules/check", { text }).then((check) => ({ check }), (error: Error) => ({ error }));
      asking = false;
      if (!wanted) return;
      setGot({ text, ...result });
      timer = setTimeout(ask, refreshMs);
    };
    timer = setTimeout(ask, got ? pauseMs : 0);
    document.addEventListener("visibilitychange", ask);
    return () => {
      wanted = false;
      clearTimeout(timer);
      document.removeEventListener("visibilitychange", ask);
    };
  }, [text]);
  return { check: got?.check, error: got?.error, current: got?.text === text ? got.check : undefined };
}

export function ReadBack({ check, fix }: { check: Check; fix?(text: string): void }): VNode {
  return (
    <>
      {check.outcome !== "ok" && (
        <div class={`verdict ${check.outcome}`} role="status">
          <p>{check.message}</p>
          {check.fix && <div class="fix"><pre>{check.fix}</pre><button disabled={!fix} onClick={() => fix!(check.fix!)}>Use this</button></div>}
        </div>
      )}
      {check.read_back && (
        <div class="read-back">
          <h3>Read-back</h3>
          {check.notes?.map((note) => <p><b>{note}</b></p>)}
          <p>{[...sentences.segment(check.read_back)].map(({ segment }) => <span>{segment}</span>)}</p>
        </div>
      )}
    </>
  );
}

/** Rules to begin from, which suit the site's own catalogue. */
export function Starters({ start }: { start(text: string): void }): VNode {
  const [starters, setStarters] = useState<Check["starters"]>();
  const { error, run } = useAction();
  useEffect(() => void run(async () => setStarters((await call<Check>("POST", "/rules/check", { text: "" })).starters)), []);
  if (!starters) return <Problem error={error} />;
  return <p class="buttons quiet">Or start from: {starters.map((s) => <button class="small" onClick={() => start(s.text)}>{s.name}</button>)}</p>;
}
