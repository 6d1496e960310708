// Which document and version a Word file left, in properties that Word and LibreOffice keep when they save it.

export interface Origin {
  document: string;
  basis: string;
}

export const ORIGIN_PROPERTY = "TidelineOrigin";
/** Word cuts a longer value short. */
const VALUE = /.{1,240}/g;
const SCHEMA = "http://schemas.openxmlformats.org/officeDocument/2006";

export function originPart({ document, basis }: Origin): string {
  const properties = `${document}-${basis}`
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
  const [, document, basis] = /^([0-9a-f]{64})-([0-9a-f]+)$/.exec(whole) ?? [];
  return document ? { document, basis } : undefined;
}
