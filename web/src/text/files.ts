// The text of a file that the user has brought. The peer decodes it, as it does for the command line.

import { post } from "../peer/client";

export interface TextFile {
  text: string;
  /** What the user should be told about how it was read, if anything. */
  caution?: string;
}

/** Fails with a message that names the file. */
export async function readText(file: File): Promise<TextFile> {
  const { text, is_guess } = await post("decode", file).catch(({ message }) => {
    throw new Error(`“${file.name}” was not added. ${message}`);
  });
  const caution = `“${file.name}” was read as Western European text (Windows-1252). Check its accented letters.`;
  return { text: text.replace(/\r\n?/g, "\n"), caution: is_guess ? caution : undefined };
}
