// The strongest frequency of a spectrum.
import type { Spectrum } from "../lib/types";
import type { Range } from "./chart";

/** Raised to this power, the top of a Hann window's peak is nearly a parabola. */
const power = 0.23;
/** A tone is at most this much stronger than its nearest step shows. */
const mostGain = 1.18;

/** Where the tone lies that has its top at a step, in steps, and its amplitude. The first and last steps have another scale. */
function toneAt(amplitudes: number[], i: number): [number, number] {
  const [before, top, after] = [-1, 0, 1].map((side) => amplitudes[i + side] ** power);
  if (i < 2 || i > amplitudes.length - 3 || top <= before || top < after) return [i, amplitudes[i]];
  const shift = (after - before) / (2 * (2 * top - before - after));
  return [i + shift, Math.min((top + ((after - before) * shift) / 4) ** (1 / power), mostGain * amplitudes[i])];
}

/** The strongest frequency in a range, and its amplitude. */
export function peakOf({ amplitudes = [], step_hz }: Spectrum, [from, to]: Range): [number, number] {
  return amplitudes.reduce<[number, number]>((best, a, i) => {
    if (!i || i * step_hz < from || i * step_hz > to || a * mostGain <= best[1]) return best;
    const [steps, amplitude] = toneAt(amplitudes, i);
    return amplitude > best[1] ? [steps * step_hz, amplitude] : best;
  }, [0, 0]);
}
