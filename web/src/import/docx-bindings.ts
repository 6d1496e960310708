// Content controls that are bound to data elsewhere in the file. Word shows that data, and a program that
// fills in a form often changes only the data, so the text of the control may be out of date.

import type { Part } from "./docx-package";
import { type Element, NOTHING } from "./docx-xml";

/** One step of a path, such as `ns0:price[2]`. */
const STEP = /^(?:[^:]+:)?([^:[]+)(?:\[(\d+)\])?$/;

export class Bindings {
  private stores?: Element[];

  constructor(private readonly main: Part) {}

  /** What Word shows in a control for plain text or a list, and what the file has there, if the two differ. */
  mismatchIn(control: Element): [shown: string, stored: string] | undefined {
    const properties = control.child("w:sdtPr") ?? NOTHING;
    const path = properties.child("w:dataBinding")?.attributes["w:xpath"];
    const list = properties.child("w:dropDownList") ?? properties.child("w:comboBox");
    if (!path || !(list ?? properties.child("w:text"))) return;
    const labelOf = (value: string) =>
      list?.find("w:listItem").find((it) => it.attributes["w:value"] === value)?.attributes[
        "w:displayText"
      ] ?? value;
    const bare = (text: string) => text.replace(/\s/g, "");
    const stored = control
      .find("w:t")
      .map(({ text }) => text)
      .join("");
    const values = (this.stores ??= this.main.stores())
      .flatMap((root) => valueAt(root, path) || [])
      .map(labelOf);
    if (values.length && !values.some((it) => bare(it) === bare(stored)))
      return [values[0], stored];
  }
}

function valueAt(root: Element, path: string): string | undefined {
  let elements = [root];
  let found: Element | undefined;
  for (const step of path.split("/").slice(1)) {
    if (step.startsWith("@")) return found?.attributes[step.slice(1)];
    const [, name, index = 1] = STEP.exec(step) ?? [];
    found = elements.filter((it) => it.name.split(":").at(-1) === name)[Number(index) - 1];
    elements = found?.children ?? [];
  }
  return found?.text;
}
