// The keys of an alert's page. They outlast the page, since a person types on while the next alert's is loading.
import { useLayoutEffect, useState } from "preact/hooks";

/** The keys that wait for their turn, oldest first. Control with Enter is an N that also works in the verdict's note. */
let waiting: string[] = [];
/** Set by a character that is no key: somebody is typing words, and has missed the box. */
let isOff = false;
/** The page that takes keys, or whether one is on its way. */
let taker: (() => void) | "coming" | undefined;

function pressed(e: KeyboardEvent): void {
  if (e.key === "Escape") return reset();
  const target = e.target as Element, isInBox = !!target.closest("input:not([type=radio], [type=checkbox]), textarea, select");
  if (isInBox && isOff) reset();
  const isSending = e.key === "Enter" && (e.ctrlKey || e.metaKey) && (!isInBox || !!target.closest("#verdict"));
  const isPlain = e.key.length === 1 && !(e.ctrlKey || e.metaKey || e.altKey || isInBox) && (e.key !== " " || isOff);
  if (!taker || !(isSending || isPlain) || document.querySelector("dialog[open]")) return;
  e.preventDefault();
  if (e.repeat) return;
  if (isPlain && !/[0-4sn]/i.test(e.key)) [isOff, waiting] = [true, []];
  if (!isOff) waiting.push(isSending ? "n" : e.key.toLowerCase());
  if (taker !== "coming") taker();
}

function reset(): void {
  [isOff, waiting] = [false, []];
  if (taker === "coming") taker = undefined;
  taker?.();
}

addEventListener("keydown", pressed);
addEventListener("pointerdown", reset);

/** Forgets the keys that were typed ahead, since what they were meant for has not come about. */
export const dropKeys = (): void => void (waiting = []);

/** Keeps the keys for the alert's page that go opens, and for no other. */
export function handKeysOn(go: () => void): void {
  go();
  taker = "coming";
  addEventListener("popstate", reset, { once: true });
}

/** Gives act each key in order, whenever the page is not busy. Returns whether the keys are off. */
export function useKeys(busy: boolean, act: (key: string) => void): boolean {
  const [, redraw] = useState({});
  useLayoutEffect(() => {
    const own = (taker = () => redraw({}));
    removeEventListener("popstate", reset);
    return () => {
      if (taker !== own) return;
      taker = undefined;
      reset();
    };
  }, []);
  useLayoutEffect(() => {
    if (busy || taker === "coming" || !waiting.length) return;
    act(waiting.shift()!);
    redraw({});
  });
  return isOff;
}
