// A sound for each new row of alerts. Browsers allow one only after a click, so it starts off.
import { useEffect, useRef, useState } from "preact/hooks";
import type { Row } from "./fold";

/** Outlasts a visit to another page. */
let speaker: AudioContext | undefined;

function ring(audio: AudioContext) {
  const at = audio.currentTime, tone = new OscillatorNode(audio, { frequency: 880 }), volume = new GainNode(audio);
  tone.frequency.setValueAtTime(660, at + 0.2);
  volume.gain.setValueAtTime(0.3, at).exponentialRampToValueAtTime(0.001, at + 0.9);
  tone.connect(volume).connect(audio.destination);
  tone.start(at);
  tone.stop(at + 0.9);
}

/** unseen is the rows that wait to be acknowledged. */
export function Bell({ unseen }: { unseen?: Row[] }) {
  const [on, setOn] = useState(!!speaker);
  const known = useRef<Set<string>>(null);
  useEffect(() => {
    const before = known.current;
    if (speaker && before && unseen?.some((row) => !row.some((a) => !a.ack && before.has(a.id)))) ring(speaker);
    known.current = unseen ? new Set(unseen.flat().filter((a) => !a.ack).map((a) => a.id)) : null;
  }, [unseen]);
  const toggle = () => {
    speaker?.close();
    speaker = on ? undefined : new AudioContext();
    if (speaker) ring(speaker);
    setOn(!on);
  };
  return <button aria-pressed={on} onClick={toggle}>Sound {on ? "on" : "off"}</button>;
}
