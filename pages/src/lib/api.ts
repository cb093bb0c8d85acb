// Calls to the API of the machine that served the page.
import { useEffect, useState } from "preact/hooks";
import type { Node } from "./types";

export const prefix = "/api/v1";

/** Fired on window when the API says that nobody is signed in. */
export const signedOut = "windsnap:signed-out";

export class ApiError extends Error {
  /** status is 0 when no answer came. */
  constructor(message: string, readonly status = 0) {
    super(message);
  }
}

/** How long a page waits for an answer, and how long a machine has to begin a change, in milliseconds. */
const answerWithin = 35_000, beginWithin = 30_000;

/** The machine's time as it last said it, with this computer's two clocks at that moment. Only a session can renew it. */
let heard: { machine: number; steady: number; wall: number } | undefined;

/** Keeps a machine that was frozen from beginning a change that the page has given up. */
function deadline(): Record<string, string> {
  if (!heard) return {};
  // The steady clock may stand still while the computer sleeps, and the other may be set back.
  const passed = Math.max(performance.now() - heard.steady, Date.now() - heard.wall);
  return { "Windsnap-Before": new Date(heard.machine + passed + beginWithin).toISOString() };
}

export async function call<T>(method: string, path: string, body?: unknown, signal = AbortSignal.timeout(answerWithin), headers: Record<string, string> = {}): Promise<T> {
  let response, answer;
  try {
    response = await fetch(prefix + path, { method, signal, headers: method === "GET" ? headers : { ...headers, ...deadline() }, body: JSON.stringify(body) });
    answer = response.status === 204 ? undefined : await response.json();
  } catch {
    throw new ApiError(method === "GET" ? "this machine did not answer" : "this machine did not answer, so that may or may not have been done");
  }
  if (response.status === 401 && path !== "/session/password") { // There it is only the old password that is wrong.
    heard = undefined;
    dispatchEvent(new Event(signedOut));
  }
  if (!response.ok) throw new ApiError(answer.message, response.status);
  if (path === "/node" || path === "/fleet") heard = { machine: Date.parse(answer.now), steady: performance.now(), wall: Date.now() };
  return answer;
}

/** Makes a change only if no other of rules, catalogue or access has come since check began. Otherwise it checks again. */
export async function callChecked(method: string, path: string, body: unknown, check: () => Promise<void>): Promise<void> {
  const { config, policy = 0 } = await call<Node>("GET", "/node");
  await check();
  await call(method, path, body, undefined, { "Windsnap-Seen": `${config}.${policy}` }).catch((error: ApiError) => {
    if (error.status !== 412) throw error;
    return callChecked(method, path, body, check);
  });
}

export function base64Of(file: File): Promise<string> {
  const reader = new FileReader();
  return new Promise((resolve, reject) => {
    reader.onload = () => resolve((reader.result as string).split(";base64,")[1] ?? "");
    reader.onerror = () => reject(new Error(`${file.name} can't be read`));
    reader.readAsDataURL(file);
  });
}

/** Tells a request from all but its own repeats. */
export const newKey = (): string => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Makes a query string, without the values that are empty. A list repeats its parameter. */
export function query(values: Record<string, string | number | string[] | undefined>): string {
  const pairs = Object.entries(values).flatMap(([name, value]) => [value ?? ""].flat().filter((v) => v !== "").map((v) => [name, String(v)]));
  return pairs.length ? `?${new URLSearchParams(pairs)}` : "";
}

export interface Loaded<T> {
  data?: T;
  error?: ApiError;
  /** Whether the latest request has been answered. */
  settled: boolean;
  reload(): void;
}

interface LoadOptions<T> {
  /** Milliseconds until it is fetched again; 0 for never. */
  every?: number | ((data: T) => number);
  /** Goes on giving the last path's data until the new one's has come. */
  keep?: boolean;
  /** Fetches again when this changes. */
  version?: unknown;
  patience?: number;
}

/** Fetches a path, and tries again while the machine can't answer. The last data outlives an error. */
export function useLoad<T>(path: string | undefined, { every = 0, keep, version, patience = answerWithin }: LoadOptions<T> = {}): Loaded<T> {
  const [got, setGot] = useState<{ path?: string; data?: T; error?: ApiError }>({});
  const [turn, setTurn] = useState(0);
  useEffect(() => {
    if (!path) return;
    const stop = new AbortController();
    let timer: number;
    const load = async () => {
      const began = performance.now();
      let wait;
      try {
        const data = await call<T>("GET", path, undefined, AbortSignal.any([stop.signal, AbortSignal.timeout(patience)]));
        if (stop.signal.aborted) return;
        setGot({ path, data });
        wait = typeof every === "number" ? every : every(data);
        // What is slow to work out is asked for less often.
        wait &&= Math.max(wait, 3 * (performance.now() - began));
      } catch (e) {
        if (stop.signal.aborted) return;
        const error = e as ApiError;
        setGot((old) => ({ path, error, data: old.path === path ? old.data : undefined }));
        wait = every || !error.status || error.status >= 429 ? 2000 : 0;
      }
      if (wait) timer = setTimeout(load, wait);
    };
    load();
    return () => {
      stop.abort();
      clearTimeout(timer);
    };
  }, [path, turn, version]);
  const settled = got.path === path;
  return { data: settled || keep ? got.data : undefined, error: settled ? got.error : undefined, settled, reload: () => setTurn((n) => n + 1) };
}
