//! The words of a message that Outlook has saved, with its attachments.

use encoding_rs::{UTF_16LE, WINDOWS_1252};

use super::Compound;
use crate::{Context, MISREAD, Reading, limits, page, quoting::paragraphs_of};

/// The numbers of properties: the subject, the sender's name and address, and To, Cc and Bcc.
const HEAD: [&str; 6] = ["0037", "0C1A", "0C1F", "0E04", "0E03", "0E02"];
const BODY: &str = "1000";
const BODY_AS_PAGE: &str = "__substg1.0_10130102";
const BODY_AS_RICH_TEXT: &str = "__substg1.0_10090102";
const ADDRESS: &str = "39FE";
const FILE_NAME: &str = "3707";
const FILE: &str = "__substg1.0_37010102";
const INNER_MESSAGE: &str = "__substg1.0_3701000D";

/// Reads the message that is in a `folder` of the file.
pub fn read(file: &mut Compound, folder: &str, context: Context) -> Reading {
    let mut reading = Reading::default();
    let entries = file.0.read_storage(format!("{folder}/")).into_iter().flatten();
    let inner = Vec::from_iter(entries.filter(|it| it.is_storage()).map(|it| it.name().to_owned()));
    let within = |kind| {
        inner.iter().filter(move |it| it.starts_with(kind)).map(|it| format!("{folder}/{it}"))
    };
    let people = within("__recip").map(|it| (it, ADDRESS));
    for (folder, property) in HEAD.map(|it| (folder.to_owned(), it)).into_iter().chain(people) {
        let words = text(file, &folder, property, &mut reading);
        reading.parts.extend(words.filter(|it| !it.trim().is_empty()));
    }
    let page =
        file.stream(&format!("{folder}/{BODY_AS_PAGE}")).and_then(|it| (context.decode)(&it));
    match (page, text(file, folder, BODY, &mut reading)) {
        (Some((html, false)), _) | (Some((html, true)), None) => {
            reading.parts.extend(page::read(&html).parts)
        }
        (_, Some(body)) => reading.parts.extend(paragraphs_of(&body)),
        (None, None) => {
            let is_rich = file.0.exists(format!("{folder}/{BODY_AS_RICH_TEXT}"));
            reading.note_gap(
                is_rich.then_some("has its words only in Rich Text Format, which is not read"),
            );
        }
    }
    for attachment in within("__attach") {
        let name = text(file, &attachment, FILE_NAME, &mut reading).unwrap_or_default();
        if let Some(bytes) = file.stream(&format!("{attachment}/{FILE}")) {
            context.add_inner(&mut reading, "an attachment", &name, bytes);
        } else if context.depth < limits::DEEPEST_FILE {
            let deeper = Context { depth: context.depth + 1, ..context };
            let message = read(file, &format!("{attachment}/{INNER_MESSAGE}"), deeper);
            let unread = message.parts.is_empty().then(|| "is not read".into());
            reading
                .note_gap(message.gap.or(unread).map(|it| format!("has an attachment that {it}")));
            reading.parts.extend(message.parts);
        } else {
            reading.note_gap(Some("has an attachment that is nested too deeply"));
        }
    }
    reading
}

fn text(
    file: &mut Compound,
    folder: &str,
    property: &str,
    reading: &mut Reading,
) -> Option<String> {
    let mut of_type = |kind| file.stream(&format!("{folder}/__substg1.0_{property}{kind}"));
    let (encoding, bytes) = of_type("001F")
        .map(|it| (UTF_16LE, it))
        .or_else(|| Some((WINDOWS_1252, of_type("001E")?)))?;
    reading.note_gap((encoding == WINDOWS_1252 && !bytes.is_ascii()).then_some(MISREAD));
    Some(encoding.decode_without_bom_handling(&bytes).0.replace('\0', ""))
}
