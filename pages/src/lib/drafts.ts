// What a person has typed and not saved. The browser keeps it for their account, so it outlasts
// leaving the page, signing out and closing the tab. One thing may have several drafts, from several tabs.
import { useLayoutEffect, useState } from "preact/hooks";
import { newKey } from "./api";
import { useSite } from "./site";

// A draft's key in localStorage is the prefix, the thing's address, "#" and when it began.
// A tab's sessionStorage has the key of its own draft, under the prefix and the address.
const prefixOf = (user: string): string => `windsnap draft ${JSON.stringify(user)} `;
const thingOf = (key: string): string => key.split("#")[0];
const beginningOf = (key: string): string => key.split("#")[1];
const stored = <T>(key: string): T | undefined => JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined;

/** A tab's hold on one of a thing's drafts. */
class Slot<T> {
  key?: string;
  /** Whether this tab has written the draft, and is not only showing it. */
  private own: boolean;
  draft?: T;

  /** Takes the draft that is named. Failing that, a thing that exists takes the tab's own or else the latest, and a new one takes none. */
  constructor(private thing: string, named: string | null, isNew: boolean) {
    const keys = Object.keys(localStorage).filter((key) => thingOf(key) === thing).sort();
    const own = keys.find((key) => key === sessionStorage.getItem(thing));
    this.key = keys.find((key) => beginningOf(key) === named) ?? (isNew ? undefined : (own ?? keys.at(-1)));
    this.own = !!own && this.key === own;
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

/**
 * The draft of a thing, named by its address, and a function that changes it or, with nothing, discards it.
 * All new things share an address, so one opens only the draft that the page's own address names. Last comes the name for that.
 */
export function useDraft<T>(address: string, isNew = false): [T | undefined, (draft?: T) => void, string | undefined] {
  const thing = prefixOf(useSite().node.you.name) + address;
  const [slot] = useState(() => new Slot<T>(thing, new URLSearchParams(location.search).get("draft"), isNew));
  const [, redraw] = useState({});
  useLayoutEffect(() => {
    const changed = (): void => {
      slot.reconcile();
      redraw({});
    };
    addEventListener("storage", changed);
    return () => removeEventListener("storage", changed);
  }, []);
  const keep = (next?: T): void => {
    slot.keep(next);
    redraw({});
  };
  return [slot.draft, keep, slot.key && beginningOf(slot.key)];
}

export interface Kept<T> {
  key: string;
  address: string;
  /** The address that opens this very draft. */
  link: string;
  draft: T;
}

/** The person's drafts whose addresses begin with some text. */
export function useDrafts<T>(under: string): Kept<T>[] {
  const prefix = prefixOf(useSite().node.you.name);
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(prefix + under)).sort();
  return keys.map((key) => {
    const address = thingOf(key).slice(prefix.length), link = new URL(address, location.href);
    link.searchParams.set("draft", beginningOf(key));
    return { key, address, link: link.pathname + link.search, draft: stored<T>(key)! };
  });
}
