// A row that goes at the first click of two lets the next slide under the pointer. The second must not press that.

export function pressOneButtonPerDoubleClick() {
  let first: Element | null | undefined;
  const heed = (event: MouseEvent) => {
    const button = event.target instanceof Element ? event.target.closest("button") : null;
    if (event.detail <= 1) first = button;
    if (!button || button === first) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", heed, { capture: true });
}
