// The style sheet that comes with a paste. Word and Excel strike, hide and raise words by their class.

/** Only what can change the meaning of the text is heeded. */
const TELLING = /^\s*(display|visibility|mso-hide|text-decoration|vertical-align|list-style)/;

export class Sheet {
  /** Each selector's declarations, latest first. Only a tag, a class, or a tag with a class is ever looked up. */
  private readonly rules = new Map<string, string>();

  add(source: string) {
    const css = source.toLowerCase().replace(/\/\*.*?(\*\/|$)|<!--|-->/gs, "");
    let [depth, selectors] = [0, ""];
    for (const [, text, brace] of css.matchAll(/([^{}]*)([{}]|$)/g)) {
      // A rule inside another, such as one for print, is passed over.
      if (brace === "{" && depth++ === 0) selectors = text;
      if (brace === "}" && depth && --depth === 0) this.addRule(selectors, text);
    }
  }

  /** An element's own style, followed by what the sheet gives it and nothing overrides. */
  styleOf(tag: string, classes = "", own = ""): string {
    const names = classes.toLowerCase().split(/\s+/);
    const selectors = [...names.map((it) => `${tag}.${it}`), ...names.map((it) => `.${it}`), tag];
    const given = selectors.flatMap((it) => this.rules.get(it)?.split(";") ?? []);
    const settled = new Set(own.split(";").map(propertyOf));
    const holds = (declaration: string) => {
      const isOverridden = settled.has(propertyOf(declaration));
      settled.add(propertyOf(declaration));
      return !isOverridden || declaration.includes("!important");
    };
    return [own, ...given.filter(holds)].join(";");
  }

  private addRule(selectors: string, declarations: string) {
    const telling = declarations
      .split(";")
      .filter((it) => TELLING.test(it))
      .reverse();
    for (const selector of telling.length ? selectors.split(",").map((it) => it.trim()) : [])
      this.rules.set(selector, [...telling, this.rules.get(selector) ?? ""].join(";"));
  }
}

function propertyOf(declaration: string): string {
  return declaration.split(":")[0].trim();
}
