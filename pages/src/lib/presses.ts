/** A hand that moves this many pixels is dragging away, to cancel. */
const draggedFrom = 8;

/** Keeps a press on its button, though a banner or a read-back that comes meanwhile moves that. */
export function holdPress(down: PointerEvent): void {
  const button = (down.target as Element).closest("button");
  if (!button) return;
  button.setPointerCapture(down.pointerId);
  button.onpointermove = (move) => {
    if (Math.hypot(move.clientX - down.clientX, move.clientY - down.clientY) > draggedFrom) button.releasePointerCapture(move.pointerId);
  };
}
