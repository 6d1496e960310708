// Word's fields. Each has an instruction, which is not shown, and usually a stored result, which is.

import { safeAddress } from "../format/styles";
import type { Builder } from "./builder";
import { type Element, NOTHING } from "./docx-xml";

/** These only feed an index or another field, and show nothing. */
const SILENT = /^(XE|TC|TA|RD|SET|ASK|ADVANCE|PRIVATE|)$/;
/** These always show something, so a program that stores no result has left that to Word. */
const NEVER_EMPTY = /^(SEQ|REF|NOTEREF|PAGEREF|STYLEREF|LISTNUM|AUTONUM\w*|SYMBOL|EQ|DATE|TOC)$/;

interface Field {
  instruction: string;
  /** The state of a tick box or a list of choices. */
  form: Element;
  hasResult: boolean;
  /** The builder's progress when it began. */
  begunAt: number;
}

export class Fields {
  /** Those that have begun and not ended, the innermost last. */
  private readonly open: Field[] = [];

  constructor(private readonly builder: Builder) {}

  /** Whether text here is part of an instruction, as the result of an inner field can be. */
  get isInInstruction(): boolean {
    return this.open.some(({ hasResult }) => !hasResult);
  }

  /** Where the text here leads, if it is the result of a link. */
  get link(): string | undefined {
    const written = /^\s*HYPERLINK\s+"?([^"\s]+)/.exec(this.open.at(-1)?.instruction ?? "");
    return written ? safeAddress(written[1]) : undefined;
  }

  instruct(text: string) {
    const field = this.open.at(-1);
    if (field) field.instruction += text;
  }

  begin(instruction: string, form = NOTHING) {
    this.open.push({ instruction, form, hasResult: false, begunAt: this.builder.progress });
  }

  beginResult() {
    const field = this.open.at(-1);
    if (field) field.hasResult = true;
  }

  /** Ends the innermost field, and returns what it shows that the file does not hold as text. */
  end(): string {
    const field = this.open.pop();
    if (!field || this.isInInstruction) return "";
    const [box, choices] = [field.form.child("w:checkBox"), field.form.child("w:ddList")];
    if (box) return (box.flag("w:checked") ?? box.flag("w:default")) ? "☒" : "☐";
    const chosen = Number(choices?.value("w:result") ?? choices?.value("w:default") ?? 0);
    if (choices) return choices.all("w:listEntry")[chosen]?.value() ?? "";
    const name = /\w*/.exec(field.instruction.trim())![0].toUpperCase();
    const isOwed = NEVER_EMPTY.test(name) && field.begunAt === this.builder.progress;
    if ((field.hasResult && !isOwed) || SILENT.test(name)) return "";
    this.builder.omit(`what a ${name} field shows`);
    return field.hasResult ? "" : " ";
  }

  /** Ends the fields that the file never ends, which have swallowed the text after them. */
  endAll() {
    if (this.isInInstruction) this.builder.omit("all the text after a damaged field");
    this.open.length = 0;
  }
}
