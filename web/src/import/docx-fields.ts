// Word's fields. Each has an instruction, which is not shown, and usually a stored result, which is.

import { REFERENCE_SIGN, spellReference } from "../format/references";
import { safeAddress } from "../format/styles";
import type { Builder } from "./builder";
import type { References } from "./docx-references";
import { type Element, NOTHING } from "./docx-xml";
import { PLACE_CHARS } from "./losses";
import { inFont, UNKNOWN_SYMBOL } from "./symbols";

/** These only feed an index or another field, and show nothing. */
const SILENT = /^(XE|TC|TA|RD|SET|ASK|ADVANCE|PRIVATE|)$/;
/** These always show something, so a program that stores no result has left that to Word. */
const NEVER_EMPTY = /^(SEQ|REF|NOTEREF|PAGEREF|STYLEREF|LISTNUM|AUTONUM\w*|SYMBOL|EQ|DATE|TOC)$/;

/** These give the number or the words of another place in the document. */
const REFERENCE = /^(REF|NOTEREF|PAGEREF|STYLEREF)$/;
/** Word never works these out again, so their results are all that there is to them. */
const CONSTANT = /^(HYPERLINK|FORMTEXT|FORMCHECKBOX|FORMDROPDOWN|SYMBOL|QUOTE)$/;
/** A switch, a quoted argument, or a bare one. */
const TOKEN = /\\[^\s\\]|["“”]((?:\\.|[^"“”\\])*)["“”]?|[^\s"“”]+/g;
/** The switches that are followed by an argument, in the fields whose arguments are read here. */
const TAKES_ARGUMENT = /^\\[lotfs*@#]$/;
/** Word nests twenty, and each that is open takes time at every word. */
const DEEPEST = 256;
/** Far longer than any address that can be kept. */
const LONGEST_INSTRUCTION = 8192;
/** So much is kept of what a reference shows, in which someone may have typed. */
const LONGEST_RESULT = 2000;

interface Field {
  instruction: string;
  /** The state of a tick box or a list of choices. */
  form: Element;
  hasResult: boolean;
  /** Where its result leads. */
  link?: string;
  /** What it is here, if it gives the number of a clause and can go on doing so. */
  reference?: References["kept"][number];
  isRelative?: boolean;
  /** The builder's progress when it began. */
  begunAt: number;
}

export class Fields {
  /** Those that have begun and not ended, the innermost last. */
  private readonly open: Field[] = [];

  constructor(
    private readonly builder: Builder,
    private readonly references: References,
  ) {}

  /** Whether text here is part of an instruction, as the result of an inner field can be. */
  get isInInstruction(): boolean {
    return this.open.some(({ hasResult }) => !hasResult);
  }

  /** Where the text here leads, if it is the result of a link. */
  get link(): string | undefined {
    return this.open.findLast(({ link }) => link)?.link;
  }

  /** If some text is in the result of a reference to a clause, what is written for it: a sign for the first, and then nothing. */
  referenceFor(text: string): { text: string; link: string } | undefined {
    const field = this.open.findLast((it) => it.reference);
    const reference = field?.reference;
    if (!reference) return;
    const isFirst = !reference.shown;
    if (isFirst) this.references.kept.push(reference);
    reference.shown = (reference.shown + text).slice(0, LONGEST_RESULT).toWellFormed();
    // A relative one is short if it began so.
    if (isFirst && field!.isRelative) reference.isShort = /^\P{L}?\(\w+\)$/u.test(text);
    return { text: isFirst ? REFERENCE_SIGN : "", link: spellReference(reference) };
  }

  /** Adds to the instruction that is being read, which may be by way of an inner field's result. */
  instruct(text: string) {
    const field = this.open.findLast(({ hasResult }) => !hasResult);
    if (field) field.instruction += text;
  }

  begin(instruction: string, form = NOTHING) {
    if (this.open.length >= DEEPEST) throw new RangeError("The fields are too deep.");
    this.open.push({ instruction, form, hasResult: false, begunAt: this.builder.progress });
  }

  beginResult() {
    const field = this.open.at(-1);
    if (!field) return;
    field.hasResult = true;
    if (this.isInInstruction) return;
    const { name, subject, switches } = parse(field.instruction);
    if (name === "HYPERLINK") field.link = follow(subject, switches.get("\\l"), this.builder);
    const has = (letters: string) => [...letters].some((it) => switches.has(`\\${it}`));
    if (name === "REF" && has("nrw") && !has("ptd")) {
      this.references.wanted.add(subject);
      const [anchor, after] = [this.references.anchors.get(subject), this.builder.place];
      field.isRelative = !has("nw");
      if (anchor) return void (field.reference = { anchor, isShort: has("n"), shown: "", after });
    }
    const fixing = describeFixing(field.instruction);
    if (fixing) this.builder.omit(fixing);
  }

  /** Ends the innermost field, and returns what it shows that the file does not hold as text. */
  end(): string {
    const field = this.open.pop();
    if (!field || this.isInInstruction) return "";
    const choice = choiceOf(field.form);
    if (choice !== undefined) return choice;
    const { name, subject, switches } = parse(field.instruction);
    const isOwed = NEVER_EMPTY.test(name) && field.begunAt === this.builder.progress;
    if ((field.hasResult && !isOwed) || SILENT.test(name)) return "";
    const symbol = name === "SYMBOL" && symbolOf(Number(subject), switches);
    if (symbol) return symbol;
    this.builder.omit(`what a ${name} field shows`);
    return field.hasResult ? "" : " ";
  }

  /** Ends the fields that the file never ends, which have swallowed the text after them. */
  endAll() {
    if (this.isInInstruction) this.builder.omit("all the text after a damaged field");
    this.open.length = 0;
  }
}

/** What a form's field shows, if it is a box to tick or a list to choose from. */
export function choiceOf(form: Element): string | undefined {
  const [box, choices] = [form.child("w:checkBox"), form.child("w:ddList")];
  if (box) return (box.flag("w:checked") ?? box.flag("w:default")) ? "☒" : "☐";
  const chosen = Number(choices?.value("w:result") ?? choices?.value("w:default") ?? 0);
  return choices && (choices.all("w:listEntry")[chosen]?.value() ?? "");
}

/** The address of a link to a place in some page or file. The builder is told if it cannot be kept. */
export function follow(target: string, place: string | undefined, builder: Builder) {
  const address = place ? `${target.split("#")[0]}#${place}` : target;
  const safe = safeAddress(address);
  if (address && !safe) builder.omit(lostLink(address));
  return safe;
}

export function lostLink(address: string): string {
  return address.startsWith("#")
    ? "a link to another place in the document"
    : `the link to “${address.slice(0, 2 * PLACE_CHARS).toWellFormed()}”`;
}

/** What is lost when a field's result becomes text, if Word would have kept it up to date. */
export function describeFixing(instruction: string): string | undefined {
  const { name } = parse(instruction);
  if (SILENT.test(name) || CONSTANT.test(name)) return;
  const what = REFERENCE.test(name) ? "a cross-reference" : `a field of the kind ${name}`;
  return `the updating of ${what}, which is fixed text here`;
}

/** A field's name, its first argument, and each switch with its own. */
function parse(instruction: string) {
  const tokens = [...instruction.slice(0, LONGEST_INSTRUCTION).matchAll(TOKEN)];
  const [words, switches] = [[] as string[], new Map<string, string>()];
  let awaiting: string | undefined;
  for (const [token, quoted] of tokens) {
    const [word, lower] = [quoted?.replace(/\\(["\\])/g, "$1") ?? token, token.toLowerCase()];
    const isSwitch = /^\\.$/.test(token);
    if (isSwitch) switches.set(lower, "");
    else if (awaiting) switches.set(awaiting, word);
    else words.push(word);
    awaiting = TAKES_ARGUMENT.test(lower) ? lower : undefined;
  }
  const name = /^(=|[\p{L}\w]*)/u.exec(words[0] ?? "")![0].slice(0, PLACE_CHARS);
  return { name: name.toUpperCase().toWellFormed(), subject: words[1] ?? "", switches };
}

/** The character that a SYMBOL field shows, if that is certain. */
function symbolOf(code: number, switches: Map<string, string>): string | undefined {
  if (!(code >= 32 && code < 0xd800) || switches.has("\\j")) return;
  const symbol = inFont(String.fromCharCode(code), switches.get("\\f"));
  return symbol === UNKNOWN_SYMBOL || /\p{Cc}/u.test(symbol) ? undefined : symbol;
}
