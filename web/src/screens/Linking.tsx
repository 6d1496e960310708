// Making a link to a web page or an exhibit, and following the one at the cursor.

import { setLink } from "../editor/commands";
import type { Editor } from "../editor/editor";
import { exhibitAt, pageAt, safeAddress } from "../format/styles";
import { closeDialog, openDialog } from "../parts/Dialog";
import { Field, type Fields, Form } from "../parts/Form";
import { useAnswer } from "../parts/hooks";
import type { Dossier } from "../peer/dossier";
import { count } from "../words";
import type { Within } from "./Shell";

/** A longer menu would freeze the page. Any other is linked by its address. */
const LISTED_EXHIBITS = 1000;

export function askForLink(dossier: Dossier, editor: Editor) {
  const old = editor.atCursor.peek()!.link;
  openDialog(
    old ? "Change the link" : "Add a link",
    <LinkForm dossier={dossier} editor={editor} old={old} />,
  );
}

function LinkForm({ dossier, editor, old }: Within & { editor: Editor; old: string }) {
  const { value, failure } = useAnswer(() => dossier.get("exhibits"), []);
  // One that is linked already stays on offer, or applying the form would remove the link.
  const exhibits = value?.exhibits.filter((it) => !it.deleted || it.id === exhibitAt(old)) ?? [];
  const listed = exhibits.filter(({ id }, nth) => nth < LISTED_EXHIBITS || id === exhibitAt(old));
  const unlisted = exhibits.length - listed.length;
  async function submit(fields: Fields) {
    const typed = fields.address.trim();
    if (!value && !typed && exhibitAt(old)) return closeDialog();
    const [, copied, copiedPage] =
      /#\/\w+\/exhibits\/(\w+)(?:\/([1-9]\d{0,6}))?$/.exec(typed) ?? [];
    const id = copied ?? (typed && typed !== old ? "" : fields.exhibit);
    const page = Number(copiedPage ?? fields.page);
    const exhibit = exhibits.find((it) => it.id === id);
    const address = exhibit
      ? `exhibit:${id}${page ? `#page=${page}` : ""}`
      : typed && addressOf(typed);
    if (address === undefined)
      throw new Error("That is not the address of a web page or of an email account.");
    closeDialog();
    editor.run(setLink(address, exhibit ? exhibit.name + (page ? `, p. ${page}` : "") : typed));
  }
  return (
    <Form action="Apply" submit={submit} cancel={closeDialog}>
      <Field label="Address" hint={old && "With neither this nor an exhibit, the link is removed."}>
        <input
          name="address"
          defaultValue={exhibitAt(old) ? "" : old}
          inputMode="url"
          autocomplete="off"
        />
      </Field>
      {exhibits.length > 0 && (
        <Field
          label="Or an exhibit"
          hint={
            unlisted
              ? `Not listed: ${count(unlisted, "more exhibit")}. Copy a link to one on its page, and paste that above.`
              : undefined
          }
        >
          <select name="exhibit">
            <option value="">None</option>
            {listed.map(({ id, name }) => (
              <option value={id} selected={id === exhibitAt(old)}>
                {name}
              </option>
            ))}
          </select>
        </Field>
      )}
      {exhibits.length > 0 && (
        <Field
          label="Its page"
          hint="If it is a PDF. An export cites the file’s name and this page."
        >
          <input
            name="page"
            type="number"
            min={1}
            max={9_999_999}
            defaultValue={pageAt(old) ?? ""}
          />
        </Field>
      )}
      {failure && <p class="note">The exhibits could not be listed. {failure}</p>}
    </Form>
  );
}

/** The address that someone meant, unless they typed mere words, which a browser would take for a host's name. */
function addressOf(typed: string): string | undefined {
  const scheme = schemeFor(typed);
  const address = safeAddress(scheme + typed);
  if (!address) return;
  const { protocol, hostname, pathname } = new URL(address);
  if (protocol === "mailto:")
    return /^[^@]+@/.test(pathname) && !/\s/.test(typed.split("?")[0]) ? address : undefined;
  // A number, such as a clause's, is read as an IP address.
  const isHost =
    !scheme || /^([^\s./]+\.)+\p{L}[^\s./]+\.?([:/?#]|$)|^(\d+\.){3}\d+|^[^\s/:]+:\d/u.test(typed);
  return isHost && !hostname.includes("%") ? address : undefined;
}

/** What an address needs in front of it, as people type them. */
function schemeFor(typed: string): string {
  if (/^[^\s/:]+@/.test(typed)) return "mailto:";
  return /^[a-z]+:(?!\d)/i.test(typed) ? "" : "https://";
}

/** A link is followed only from here, where its whole address is shown. */
export function LinkTarget({ dossier, link }: Within & { link: string }) {
  const [exhibit, address] = [exhibitAt(link), safeAddress(link)];
  const at = pageAt(link);
  if (exhibit)
    return (
      <a href={dossier.link("exhibits", { document: exhibit, at })}>
        Open the exhibit{at && ` at page ${at}`}
      </a>
    );
  return address ? (
    <a href={address} target="_blank" rel="noreferrer">
      {address}
    </a>
  ) : null;
}
