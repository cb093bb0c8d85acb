// The text box for a rule, with suggestions and a marked spot.
import { acceptCompletion, autocompletion, type CompletionContext } from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap } from "@codemirror/commands";
import { Annotation, EditorState, StateEffect, StateField } from "@codemirror/state";
import { Decoration, EditorView, keymap, MatchDecorator, placeholder, ViewPlugin } from "@codemirror/view";
import { useLayoutEffect, useRef } from "preact/hooks";
import { call } from "../lib/api";
import type { Check } from "../lib/types";

const example = "read gearbox temps | group by turbine | take highest | rolling mean 10s | alert if above 95";

async function suggest({ state, pos, explicit }: CompletionContext) {
  const { completions = [] } = await call<Check>("POST", "/rules/check", { text: state.doc.toString(), cursor: pos });
  const from = completions[0]?.start;
  // A word that is typed in full needs no offer, which would take the Enter that starts the next step.
  const typed = state.sliceDoc(from, pos).toLowerCase();
  if (!completions.length || (!explicit && completions.some((c) => c.text.toLowerCase() === typed))) return null;
  return { from, to: completions[0].end, filter: false, options: completions.map((c) => ({ label: c.text, detail: c.detail })) };
}

/** Marks a change that came from the page, and so is no edit of the person's. */
const given = Annotation.define<boolean>();

const setCheck = StateEffect.define<Check | undefined>();

const spot = StateField.define({
  create: () => Decoration.none,
  update(marks, change) {
    const effect = change.effects.find((e) => e.is(setCheck));
    if (!effect) return change.docChanged ? Decoration.none : marks;
    const check: Check | undefined = effect.value;
    if (!check?.spot || !change.newDoc.length) return Decoration.none;
    // Where something is missing, the character before the place is marked.
    const end = Math.max(1, check.spot.end), start = Math.min(check.spot.start, end - 1);
    return Decoration.set(Decoration.mark({ class: `spot ${check.outcome}` }).range(start, end));
  },
  provide: (field) => EditorView.decorations.from(field),
});

const tokens = new MatchDecorator({
  regexp: /(#.*)|("[^"]*")|(\|)|((?<=(?:^|\|)\s*)[a-z]+(?: (?:by|if|while|with|over|from)\b)?)/gi,
  decoration: (match) => Decoration.mark({ class: ["comment", "text", "bar", "step"][match.slice(1).findIndex(Boolean)] }),
});

const colours = ViewPlugin.define(
  (view) => ({
    marks: tokens.createDeco(view),
    update(update) {
      if (update.docChanged || update.viewportChanged) this.marks = tokens.createDeco(update.view);
    },
  }),
  { decorations: (plugin) => plugin.marks },
);

const theme = EditorView.theme({
  "&": { fontSize: "14px" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { fontFamily: "var(--mono)", lineHeight: "1.7" },
  ".cm-content": { minHeight: "130px", padding: "10px 6px", caretColor: "var(--ink)" },
  ".cm-placeholder, .comment, .bar": { color: "var(--quiet)" },
  ".step": { color: "var(--accent)", fontWeight: "600" },
  ".text": { color: "var(--good)" },
  ".spot": { textDecoration: "underline wavy var(--bad)", textUnderlineOffset: "4px", background: "var(--bad-soft)" },
  ".spot.ask": { textDecorationColor: "var(--warn)", background: "var(--warn-soft)" },
  ".cm-tooltip": { background: "var(--paper)", border: "1px solid var(--line)", borderRadius: "6px", overflow: "hidden", boxShadow: "var(--lift)" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul": { fontFamily: "var(--mono)", fontSize: "13px", maxHeight: "14em" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul > li": { padding: "4px 10px" },
  ".cm-tooltip.cm-tooltip-autocomplete > ul > li[aria-selected]": { background: "var(--busy-soft)", color: "var(--ink)" },
  ".cm-completionDetail": { color: "var(--quiet)", fontStyle: "normal", marginLeft: "1.5em" },
});

/** check must be of text, or absent. */
export function Editor({ text, check, readOnly, changed }: { text: string; check?: Check; readOnly: boolean; changed(text: string): void }) {
  const box = useRef<HTMLDivElement>(null), view = useRef<EditorView>(null);
  const tell = useRef(changed);
  tell.current = changed;
  useLayoutEffect(() => {
    // In a shadow root CodeMirror styles itself with no <style> element, which the content security policy forbids.
    const root = box.current!.attachShadow({ mode: "open" });
    view.current = new EditorView({
      root, parent: root, doc: text,
      extensions: [
        history(), autocompletion({ override: [suggest], icons: false }),
        keymap.of([{ key: "Tab", run: acceptCompletion }, ...defaultKeymap, ...historyKeymap]),
        spot, colours, theme, placeholder(example), EditorView.lineWrapping, EditorState.readOnly.of(readOnly),
        EditorView.contentAttributes.of({ "aria-label": "Rule" }),
        EditorView.updateListener.of((update) => {
          const typed = update.transactions.some((change) => change.docChanged && !change.annotation(given));
          if (typed) tell.current!(update.state.doc.toString());
        }),
      ],
    });
    if (!text) view.current.focus();
    return () => view.current!.destroy();
  }, []);
  useLayoutEffect(() => {
    const { state, dispatch } = view.current!;
    if (state.doc.toString() !== text) dispatch({ changes: { from: 0, to: state.doc.length, insert: text }, annotations: given.of(true) });
    // The editor drops carriage returns, which would put a spot out of place.
    dispatch({ effects: setCheck.of(view.current!.state.doc.toString() === text ? check : undefined) });
  }, [text, check]);
  return <div class="editor" ref={box} />;
}
