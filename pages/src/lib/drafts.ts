// What a person has typed and not saved. The browser keeps it for their account, so it outlasts
// leaving the page, signing out and closing the tab. One thing may have several drafts, from several tabs.
import { useLayoutEffect, useState } from "preact/hooks";
import { newKey } from "./api";
import { useSite } from "./site";

// A draft's key in localStorage is the prefix, the thing's address, "#" and when it began.
// A tab's sessionStorage has the key of its own draft, under the prefix and the address.
const prefixOf = (user: string): string => `windsnap draft ${JSON.stringify(user)} `;
const thingOf = (key: string): string => key.split("#")[0];
const stored = <T>(key: string): T | undefined => JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined;

/** A tab's hold on one of a thing's drafts. */
class Slot<T> {
  private key?: string;
  /** Whether this tab has written the draft, and is not only showing it. */
  private own: boolean;
  draft?: T;

  /** Takes the tab's own draft or, failing that, the latest. */
  constructor(private thing: string) {
    const keys = Object.keys(localStorage).filter((key) => thingOf(key) === thing).sort();
    const own = keys.find((key) => key === sessionStorage.getItem(thing));
    this.own = !!own;
    this.key = own ?? keys.at(-1);
    this.draft = this.key ? stored(this.key) : undefined;
  }

  private get overwritten(): boolean {
    return !!this.key && localStorage.getItem(this.key) !== JSON.stringify(this.draft);
  }

  keep(draft?: T): void {
    if (this.overwritten) this.key = undefined;
    this.draft = draft;
    this.own = draft !== undefined;
    if (draft === undefined) {
      if (this.key) localStorage.removeItem(this.key);
      this.key = undefined;
      return;
    }
    this.key ??= `${this.thing}#${Date.now()} ${newKey()}`;
    localStorage.setItem(this.key, JSON.stringify(draft));
    sessionStorage.setItem(this.thing, this.key);
  }

  /** If another tab has changed the draft, the tab that wrote it keeps its own as a second one. Any other follows. */
  reconcile(): void {
    if (!this.overwritten) return;
    if (this.own) this.keep(this.draft);
    else this.draft = stored(this.key!);
  }
}

/** The draft of a thing, named by its address, and a function that changes it or, with nothing, discards it. */
export function useDraft<T>(address: string): [T | undefined, (draft?: T) => void] {
  const thing = prefixOf(useSite().node.you.name) + address;
  const [slot] = useState(() => new Slot<T>(thing));
  const [draft, setDraft] = useState(slot.draft);
  useLayoutEffect(() => {
    const changed = (): void => {
      slot.reconcile();
      setDraft(slot.draft);
    };
    addEventListener("storage", changed);
    return () => removeEventListener("storage", changed);
  }, []);
  const keep = (next?: T): void => {
    setDraft(next);
    slot.keep(next);
  };
  return [draft, keep];
}

export interface Kept<T> {
  key: string;
  address: string;
  draft: T;
  /** Makes it the one that this tab opens. */
  choose(): void;
}

/** The person's drafts whose addresses begin with some text. */
export function useDrafts<T>(under: string): Kept<T>[] {
  const prefix = prefixOf(useSite().node.you.name);
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(prefix + under)).sort();
  return keys.map((key) => ({ key, address: thingOf(key).slice(prefix.length), draft: stored<T>(key)!, choose: () => sessionStorage.setItem(thingOf(key), key) }));
}
