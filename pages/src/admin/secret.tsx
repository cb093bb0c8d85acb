// A secret that is shown only once.
import type { VNode } from "preact";
import { useRef, useState } from "preact/hooks";

export function Secret({ words, secret }: { words: string; secret: string }): VNode {
  const [copied, setCopied] = useState<{ secret: string; words: string }>(), text = useRef<HTMLElement>(null);
  const copy = async (): Promise<void> => {
    try {
      await navigator.clipboard.writeText(secret);
      setCopied({ secret, words: "Copied" });
    } catch {
      getSelection()!.selectAllChildren(text.current!);
      setCopied({ secret, words: "The browser would not let the page copy it, so it is selected." });
    }
  };
  return (
    <p class="verdict ask secret" role="status" ref={showOnce}>
      {words}: <code ref={text}>{secret}</code> <button class="small" onClick={copy}>Copy</button> {copied?.secret === secret && copied.words}
    </p>
  );
}

const showOnce = (element: HTMLElement | null): void => element?.scrollIntoView({ block: "nearest" });
