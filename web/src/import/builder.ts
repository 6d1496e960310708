// Puts formatted text together, paragraph by paragraph, and treats spaces as a browser does.

import type { RichText, Span } from "../format/formatting";
import { nextStyle, PLAIN, spellStyle, type Style } from "../format/styles";
import type { Attribute } from "../peer/types";

export type Values = Partial<Record<Attribute, string>>;

export class Builder {
  private readonly parts: string[] = [];
  private readonly spans: Span[] = [];
  private readonly lastSpans: Partial<Record<Attribute, Span>> = {};
  private length = 0;
  private hasParagraph = false;
  /** The style of the paragraph that the next text will begin, unless that text carries one on. */
  private due?: Style = PLAIN;
  private style = PLAIN;
  /** The formatting of a space that is written only if more text follows it in the paragraph. */
  private space?: Values;
  private isAtStart = true;

  /** Grows whenever text is added or a paragraph is begun. */
  get progress(): number {
    return this.length + Number(this.hasParagraph);
  }

  /** Has the next text begin a paragraph. */
  breakParagraph(style: Style) {
    this.due = style;
  }

  /** Ends the line, even if it is empty. */
  breakLine() {
    this.beginParagraph();
    this.due = this.style.kind === "heading" ? this.style : nextStyle(this.style);
  }

  /** Begins the paragraph that is due, if one is, whether or not any text comes. */
  beginParagraph() {
    if (!this.due) return;
    if (this.hasParagraph) this.append("\n", {});
    const [from, value] = [this.length, spellStyle(this.due)];
    if (value) this.spans.push({ attribute: "paragraph", from, to: from + 1, value });
    [this.style, this.due, this.space] = [this.due, undefined, undefined];
    this.hasParagraph = this.isAtStart = true;
  }

  nextCell() {
    this.append("\t", {});
    [this.space, this.isAtStart] = [undefined, true];
  }

  /** Adds text in which each stretch of white space is one space, and none is at either end of a line. */
  writeCollapsed(text: string, values: Values) {
    const collapsed = text.replace(/[ \t\n\r\f]+/g, " ");
    if (collapsed.startsWith(" ")) this.space ??= values;
    this.write(collapsed.replace(/^ | $/g, ""), values);
    if (collapsed.endsWith(" ")) this.space ??= values;
  }

  /** Adds text exactly. It must have no line feed. */
  write(text: string, values: Values) {
    if (!text) return;
    this.beginParagraph();
    if (this.space && !this.isAtStart) this.append(" ", this.space);
    [this.space, this.isAtStart] = [undefined, false];
    this.append(text, values);
  }

  finish(): RichText {
    return { text: this.parts.join("").toWellFormed(), spans: this.spans };
  }

  private append(text: string, values: Values) {
    const from = this.length + 1;
    this.parts.push(text);
    this.length += text.length;
    for (const [attribute, value] of Object.entries(values) as [Attribute, string][]) {
      const [last, to] = [this.lastSpans[attribute], this.length + 1];
      if (last?.to === from && last.value === value) last.to = to;
      else if (value) this.spans.push((this.lastSpans[attribute] = { attribute, from, to, value }));
    }
  }
}
