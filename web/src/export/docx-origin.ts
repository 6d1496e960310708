// Which document and version a Word file left, and with which suggestions and comments, in properties that Word and
// LibreOffice keep when they save it.

import type { SentMarkup } from "../peer/types";

export interface Origin {
  document: string;
  basis: string;
  sent?: SentMarkup[];
}

/** So many digits of an id tell it from the others. */
const ID_DIGITS = 16;

export const ORIGIN_PROPERTY = "TidelineOrigin";
/** Word cuts a longer value short. */
const VALUE = /.{1,240}/g;
const SCHEMA = "http://schemas.openxmlformats.org/officeDocument/2006";

export function originPart({ document, basis, sent = [] }: Origin): string {
  const places = sent.map(({ op, from, to }) => `${op.slice(0, ID_DIGITS)}.${from}.${to}`);
  const properties = [document, basis, ...places]
    .join("-")
    .match(VALUE)!
    .map(
      (value, nth) =>
        `<property fmtid="{D5CDD505-2E9C-101B-9397-08002B2CF9AE}" pid="${nth + 2}" name="${ORIGIN_PROPERTY}${nth}">` +
        `<vt:lpwstr>${value}</vt:lpwstr></property>`,
    );
  return `<Properties xmlns="${SCHEMA}/custom-properties" xmlns:vt="${SCHEMA}/docPropsVTypes">${properties.join("")}</Properties>`;
}

/** From a file's properties, by name. */
export function originIn(properties: Map<string, string>): Origin | undefined {
  let whole = "";
  for (let nth = 0; properties.has(ORIGIN_PROPERTY + nth); nth++)
    whole += properties.get(ORIGIN_PROPERTY + nth)!.trim();
  const [document, basis, ...places] = whole.split("-");
  const isWhole =
    /^[0-9a-f]{64}-[0-9a-f]+$/.test(`${document}-${basis}`) &&
    places.every((it) => /^[0-9a-f]{16}(\.\d{1,9}){2}$/.test(it));
  if (!isWhole) return;
  const sent = places
    .map((it) => it.split("."))
    .map(([op, from, to]) => ({ op, from: +from, to: +to }));
  return { document, basis, sent };
}
