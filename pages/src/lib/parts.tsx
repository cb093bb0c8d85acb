// Small parts that several pages share.
import type { ComponentChildren, VNode } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { useSite } from "./site";
import type { Severity } from "./types";
import { capital, count, numbered, sentence } from "./words";

export type Tone = "good" | "busy" | "warn" | "bad" | "plain";
type Children = { children?: ComponentChildren };

const shapes = { warn: "M6 1l5.5 10H.5z", alert: "M6 0l6 6-6 6-6-6z", critical: "M3.6.5h4.8l3.1 3.1v4.8l-3.1 3.1H3.6L.5 8.4V3.6z" };

export function SeverityMark({ severity }: { severity: Severity }) {
  if (severity === "none") return <Tag>By hand</Tag>;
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

export const Unsaved = ({ discard }: { discard(): void }): VNode => (
  <p class="buttons quiet"><Tag tone="warn">Not saved</Tag> This browser keeps your draft. <button type="button" class="small" onClick={discard}>Discard it</button></p>
);

/** Shows what somebody else saved while a draft was being written, and asks which stands. mine names the parts that the draft changes. */
export function Conflict({ what, mine, keep, discard, children }: Children & { what: string; mine?: string; keep(): void; discard(): void }): VNode {
  return (
    <div class="verdict ask stack" role="alert">
      <p><b>{what}, after you began your draft.</b></p>
      {children}
      <div class="buttons">
        <button type="button" onClick={keep}>Keep mine</button>
        <button type="button" onClick={discard}>Take theirs</button>
        <span class="quiet wide">{mine ? `If you keep yours, saving replaces their ${mine}, and the rest stays as they left it.` : "If you keep yours, saving it replaces theirs."}</span>
      </div>
    </div>
  );
}

/** Names the farms that a change made at headquarters has not reached. */
export const Waiting = ({ farms, words }: { farms?: number[]; words: string }): VNode | null =>
  farms?.length ? <Tag tone="warn">{words} {numbered("farm", farms)}</Tag> : null;

/** Takes over the sending of a form. */
export function fieldsOf(e: SubmitEvent): Record<string, string> {
  e.preventDefault();
  return Object.fromEntries(new FormData(e.target as HTMLFormElement)) as Record<string, string>;
}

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
  const submit = (action: (fields: Record<string, string>) => Promise<unknown>) => (e: SubmitEvent) => run(() => action(fieldsOf(e)));
  return { ...state, run, submit, forget: () => setState({}) };
}

/** A dialog for Site.showDialog, which closes once its form has been acted on. */
export function FormDialog({ title, verb, act, disabled, children }: Children & { title: string; verb: string; disabled?: boolean; act(fields: Record<string, string>): Promise<unknown> }) {
  const { showDialog } = useSite();
  const { busy, error, submit } = useAction();
  const box = useRef<HTMLDialogElement>(null), close = () => showDialog();
  useLayoutEffect(() => box.current!.showModal(), []);
  return (
    <dialog ref={box} onClose={close} aria-label={title}>
      <form class="stack" onSubmit={submit((fields) => act(fields).then(() => box.current && close()))}>
        <h2>{title}</h2>
        {children}
        <Problem error={error} />
        <div class="buttons end">
          <button type="button" onClick={close}>Cancel</button>
          <button class="primary" disabled={busy || disabled}>{verb}</button>
        </div>
      </form>
    </dialog>
  );
}

/** Shows the start of a long list, and a button for more. */
export function useMore<T>(items: T[], first: number, step = 100) {
  const [shown, setShown] = useState(first);
  const left = items.length - shown;
  const more = left > 0 && <button class="more" onClick={() => setShown(shown + step)}>{shown ? `Show more (${count(left)} left)` : "List them"}</button>;
  return [items.slice(0, shown), more] as const;
}
