// The XML of one part of a Word file, as a tree whose names have their usual prefixes.

import { Parser } from "htmlparser2";

/** By how a namespace's address ends, which the strict and the transitional formats have in common. */
const PREFIXES: [ending: RegExp, prefix: string][] = [
  [/\/wordprocessingml\/(2006\/)?main$/, "w"],
  [/\/officeDocument\/(2006\/)?relationships$/, "r"],
  [/\/officeDocument\/(2006\/)?math$/, "m"],
  [/\/drawingml\/(2006\/)?main$/, "a"],
  [/\/drawingml\/(2006\/)?wordprocessingDrawing$/, "wp"],
  [/\/markup-compatibility\/2006$/, "mc"],
  [/:vml$/, "v"],
];

/** No real file nests so deeply, and the parser takes time for each level at every element. */
const DEEPEST = 256;
/** A book has a tenth of this. Each takes memory, and a small file can unpack to ten times as many. */
const MOST_ELEMENTS = 2_000_000;

export class Element {
  children: Element[] = [];
  text = "";

  constructor(
    readonly name: string,
    readonly attributes: Record<string, string | undefined> = {},
  ) {}

  all(name: string): Element[] {
    return this.children.filter((child) => child.name === name);
  }

  child(name: string): Element | undefined {
    return this.children.find((child) => child.name === name);
  }

  /** The `w:val` of the element at the end of a path of children. */
  value(...path: string[]): string | undefined {
    const found = path.reduce<Element | undefined>((outer, name) => outer?.child(name), this);
    return found?.attributes["w:val"];
  }

  /** Whether a child switches something on or off, if it is there. */
  flag(name: string): boolean | undefined {
    return this.child(name) && !/^(0|false|off|none)$/.test(this.value(name) ?? "");
  }

  /** The outermost elements inside it that have one of some names. */
  find(...names: string[]): Element[] {
    return this.children.flatMap((it) => (names.includes(it.name) ? [it] : it.find(...names)));
  }
}

export const NOTHING = new Element("");

/** The root element. This fails if the text stops short, since a part of it must not pass for the whole. */
export function parseXml(bytes: Uint8Array): Element {
  const encoding = { 0xff: "utf-16le", 0xfe: "utf-16be" }[bytes[0]] ?? "utf-8";
  const stack = [{ element: new Element(""), prefixes: new Map<string, string>() }];
  let elements = 0;
  const parser = new Parser(
    {
      onopentag(name, written) {
        if (stack.length > DEEPEST) throw new RangeError("The XML is too deep.");
        if (++elements > MOST_ELEMENTS) throw new RangeError("The XML is too long.");
        const { element: parent, prefixes: outer } = stack.at(-1)!;
        const prefixes = withDeclarations(outer, written);
        const named = Object.entries(written).map(([key, value]) => [
          key.includes(":") ? usualName(key, prefixes) : key,
          value,
        ]);
        const element = new Element(usualName(name, prefixes), Object.fromEntries(named));
        parent.children.push(element);
        stack.push({ element, prefixes });
      },
      ontext: (text) => void (stack.at(-1)!.element.text += text),
      onclosetag() {
        const { element } = stack.pop()!;
        element.children = element.children.flatMap(withoutAlternatives);
      },
    },
    { xmlMode: true },
  );
  parser.write(new TextDecoder(encoding, { fatal: true }).decode(bytes));
  const [root] = stack[0].element.children;
  if (!root || stack.length > 1) throw new SyntaxError("The XML stops short.");
  return root;
}

function withDeclarations(outer: Map<string, string>, attributes: Record<string, string>) {
  const declared = Object.entries(attributes).flatMap(([key, address]): [string, string][] => {
    const usual = /^xmlns\b/.test(key) && PREFIXES.find(([ending]) => ending.test(address));
    return usual ? [[key.slice("xmlns:".length), usual[1]]] : [];
  });
  return declared.length ? new Map([...outer, ...declared]) : outer;
}

function usualName(name: string, prefixes: Map<string, string>): string {
  const colon = name.indexOf(":");
  const usual = prefixes.get(name.slice(0, Math.max(0, colon)));
  return usual ? `${usual}:${name.slice(colon + 1)}` : name;
}

/** Word writes some things twice. The version for older readers is plainer, but may lack its numerals or words. */
function withoutAlternatives(element: Element): Element[] {
  if (element.name !== "mc:AlternateContent") return [element];
  const [newer, older] = [element.child("mc:Choice"), element.child("mc:Fallback")];
  const [shown, spare] = [newer, older].map((it) =>
    it
      ?.find("w:t")
      .map(({ text }) => text)
      .join(""),
  );
  const isOlderAsGood =
    older?.children.length && !newer?.child("w:numFmt") && (!shown || shown === spare);
  return (isOlderAsGood ? older : newer)?.children ?? [];
}
