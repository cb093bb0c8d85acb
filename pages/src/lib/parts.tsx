// Small parts that several pages share.
import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Severity } from "./types";
import { capital, sentence } from "./words";

export type Tone = "good" | "busy" | "warn" | "bad" | "plain";
type Children = { children?: ComponentChildren };

const shapes = { warn: "M6 1l5.5 10H.5z", alert: "M6 0l6 6-6 6-6-6z", critical: "M3.6.5h4.8l3.1 3.1v4.8l-3.1 3.1H3.6L.5 8.4V3.6z" };

export function SeverityMark({ severity }: { severity: Severity }) {
  return (
    <span class={`severity ${severity}`}>
      <svg viewBox="0 0 12 12" aria-hidden="true"><path d={shapes[severity]} /></svg>
      {capital(severity)}
    </span>
  );
}

export const Tag = ({ tone = "plain", title, children }: Children & { tone?: Tone; title?: string }) => <span class={`tag ${tone}`} title={title}>{children}</span>;

export const Problem = ({ error }: { error?: Error }) => (error ? <p class="problem" role="alert">{sentence(error.message)}</p> : null);

export const Meter = ({ share, tone = "plain" }: { share: number; tone?: Tone }) => (
  <span class={`meter ${tone}`}><span style={{ width: `${Math.min(100, 100 * share)}%` }} /></span>
);

export function Card({ title, aside, id, children }: Children & { title: ComponentChildren; aside?: ComponentChildren; id?: string }) {
  return (
    <section class="card" id={id}>
      <header><h2>{title}</h2>{aside && <div class="aside">{aside}</div>}</header>
      {children}
    </section>
  );
}

export const Field = ({ label, children }: Children & { label: string }) => <label class="field"><span>{label}</span>{children}</label>;

export const Twisty = ({ open, label, toggle }: { open: boolean; label: string; toggle(): void }) => (
  <button class="twisty" aria-expanded={open} aria-label={label} onClick={toggle}>
    <svg viewBox="0 0 12 12" aria-hidden="true"><path d="M4 2l4 4-4 4" /></svg>
  </button>
);

/** Runs one change at a time, and keeps its failure to be shown. */
export function useAction() {
  const [state, setState] = useState<{ busy?: boolean; error?: Error }>({});
  const run = async (action: () => Promise<unknown>) => {
    setState({ busy: true });
    try {
      await action();
      setState({});
    } catch (error) {
      setState({ error: error as Error });
    }
  };
  const submit = (action: (fields: Record<string, string>) => Promise<unknown>) => (e: SubmitEvent) => {
    e.preventDefault();
    const fields = Object.fromEntries(new FormData(e.target as HTMLFormElement)) as Record<string, string>;
    run(() => action(fields));
  };
  return { ...state, run, submit };
}

export function Dialog({ title, close, children }: Children & { title: string; close(): void }) {
  const box = useRef<HTMLDialogElement>(null);
  useEffect(() => box.current!.showModal(), []);
  return <dialog ref={box} onClose={close} aria-label={title}><h2>{title}</h2>{children}</dialog>;
}

/** A dialog that closes once its form has been acted on. */
export function FormDialog({ title, verb, act, close, children }: Children & {
  title: string; verb: string; act(fields: Record<string, string>): Promise<unknown>; close(): void;
}) {
  const { busy, error, submit } = useAction();
  return (
    <Dialog title={title} close={close}>
      <form class="stack" onSubmit={submit((fields) => act(fields).then(close))}>
        {children}
        <Problem error={error} />
        <div class="buttons end">
          <button type="button" onClick={close}>Cancel</button>
          <button class="primary" disabled={busy}>{verb}</button>
        </div>
      </form>
    </Dialog>
  );
}

/** Shows the start of a long list, and a button for more. */
export function useMore<T>(items: T[], first: number, step = 100) {
  const [shown, setShown] = useState(first);
  const left = items.length - shown;
  const more = left > 0 && <button class="more" onClick={() => setShown(shown + step)}>Show more ({left.toLocaleString("en-GB")} left)</button>;
  return [items.slice(0, shown), more] as const;
}
