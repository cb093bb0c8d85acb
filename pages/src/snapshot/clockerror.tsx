// The choice of how far apart clocks are taken to be.
import type { VNode } from "preact";
import { duration } from "../lib/words";

const clockErrors = [0.001, 0.01, 0.1, 2];

export function ClockError({ whose, error, setError }: { whose: string; error: number; setError(seconds: number): void }): VNode {
  return (
    <label>Assume that {whose} clocks agree within{" "}
      <select value={error} onInput={(e) => setError(Number(e.currentTarget.value))}>{clockErrors.map((s) => <option value={s}>{duration(s)}</option>)}</select>
    </label>
  );
}
