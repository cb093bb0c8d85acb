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

let last: { control: Element | null; label?: string | null } | undefined;

/** The first click of a double click may put another button under the pointer, or turn this one into its opposite. The second presses neither. */
export function dropStrayClick(click: MouseEvent): void {
  if (!click.detail) return; // A key made it.
  const control = (click.target as Element).closest("button, label, input");
  if (click.detail === 1) last = { control, label: control?.textContent };
  else if (control && (control !== last?.control || control.textContent !== last.label)) {
    click.preventDefault();
    click.stopPropagation();
  }
}
