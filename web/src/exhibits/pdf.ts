// Drawing a PDF. It is parsed in a worker that has no network and no token, and only its pixels and
// its words reach the page: no script, form or link of the file is ever live.

import { getDocument, type PDFDocumentProxy, PDFWorker } from "pdfjs-dist/legacy/build/pdf.mjs";
import workerUrl from "pdfjs-dist/legacy/build/pdf.worker.min.mjs?url";
// Scanners write pictures in these two formats. Importing their decoders puts them in the build.
import "pdfjs-dist/wasm/jbig2.wasm?url";
import "pdfjs-dist/wasm/openjpeg.wasm?url";
import { startWorker } from "./workers";

/** No page is drawn with more pixels, whatever size it claims to be. */
const MOST_PIXELS = 12_000_000;

export class Pdf {
  private readonly document: Promise<PDFDocumentProxy>;

  static async open(file: Blob): Promise<Pdf> {
    return new Pdf(file, await startWorker(workerUrl));
  }

  private constructor(
    file: Blob,
    private readonly thread: Worker,
  ) {
    const worker = PDFWorker.create({ port: this.thread });
    const options = { worker, wasmUrl: "/", useWorkerFetch: false, verbosity: 0 };
    this.document = file.arrayBuffer().then((data) => getDocument({ data, ...options }).promise);
  }

  async pages(): Promise<number> {
    return (await this.document).numPages;
  }

  /** Returns a picture of a page, as wide as is asked if that is sensible. */
  async draw(number: number, widthPx: number): Promise<HTMLCanvasElement> {
    const page = await (await this.document).getPage(number);
    const { width, height } = page.getViewport({ scale: 1 });
    const scale = Math.min(widthPx / width, Math.sqrt(MOST_PIXELS / (width * height)));
    const viewport = page.getViewport({ scale });
    const size = { width: viewport.width, height: viewport.height };
    const canvas = Object.assign(document.createElement("canvas"), size);
    await page.render({ canvas, viewport }).promise;
    return canvas;
  }

  /** The words of a page. A scan has none, unless its scanner recognised them. */
  async text(number: number): Promise<string> {
    const page = await (await this.document).getPage(number);
    const [{ items }, notes] = [await page.getTextContent(), await page.getAnnotations()];
    const words = items.map((item) => ("str" in item ? item.str + (item.hasEOL ? "\n" : "") : ""));
    // What was filled in on a form, or written on the page afterwards, is kept apart from its text.
    const added = notes.flatMap((it) => [it.fieldValue, it.contentsObj?.str].flat());
    return [words.join(""), ...added.filter((it) => it && typeof it === "string")].join("\n");
  }

  /** Stops the worker, even if a hostile file has sent it round in circles. */
  close() {
    this.thread.terminate();
  }
}
