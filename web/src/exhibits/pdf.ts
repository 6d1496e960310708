// Drawing a PDF. It is parsed in a worker that has no network and no token, and only its pixels and
// its words reach the page: no script, form or link of the file is ever live.

import {
  getDocument,
  OPS,
  type PDFDocumentProxy,
  PDFWorker,
} from "pdfjs-dist/legacy/build/pdf.mjs";
import workerUrl from "pdfjs-dist/legacy/build/pdf.worker.min.mjs?url";
// Scanners write pictures in these two formats. Importing their decoders puts them in the build.
import "pdfjs-dist/wasm/jbig2.wasm?url";
import "pdfjs-dist/wasm/openjpeg.wasm?url";
import { wordsOf } from "./pdf-text";
import { startWorker } from "./workers";

// The maps of Chinese, Japanese and Korean characters. Importing them puts them in the build.
import.meta.glob("/node_modules/pdfjs-dist/cmaps/*.bcmap", {
  query: "?url",
  eager: true,
  exhaustive: true,
});

/** No page is drawn with more pixels, whatever size it claims to be. */
const MOST_PIXELS = 12_000_000;
/** Pictures that fill this share of a page are more than a logo or a signature. */
const SCANNED_SHARE = 0.1;
/** A scanner writes the words that it has recognised in this mode, which paints nothing. */
const INVISIBLE_TEXT = 3;

export class Pdf {
  /** Whether a font that has been read so far needs a map of characters that is not in the build. */
  lacksMap = false;
  private hasPinnedFile = false;
  private readonly document: Promise<PDFDocumentProxy>;

  static async open(file: Blob): Promise<Pdf> {
    return new Pdf(file, await startWorker(workerUrl));
  }

  private constructor(
    file: Blob,
    private readonly thread: Worker,
  ) {
    const worker = PDFWorker.create({ port: this.thread });
    const load = async ({ kind, filename }: { kind: string; filename: string }) => {
      const response =
        /^[\w-]+\.(bcmap|wasm)$/.test(filename) &&
        (await fetch(`/${filename}`).catch(() => undefined));
      if (response && response.ok) return new Uint8Array(await response.arrayBuffer());
      this.lacksMap ||= kind === "cMapUrl";
      throw new Error(`There is no ${filename}.`);
    };
    const BinaryDataFactory = class {
      fetch = load;
    };
    const options = {
      worker,
      wasmUrl: "/",
      BinaryDataFactory,
      useWorkerFetch: false,
      verbosity: 0,
    };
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
    const words = wordsOf(items.filter((item) => "str" in item));
    this.hasPinnedFile ||= notes.some((it) => it.file);
    // What was filled in on a form, or written on the page afterwards, is kept apart from its text.
    const added = notes.flatMap(({ fieldValue, options, contentsObj }) => {
      const shown = (code: unknown) =>
        options?.find((it: { exportValue: string }) => it.exportValue === code)?.displayValue ??
        code;
      return [...[fieldValue].flat().map(shown), contentsObj?.str];
    });
    return [words, ...added.filter((it) => it && typeof it === "string")].join("\n");
  }

  /** Whether it holds other files, as a portfolio does, or an XFA form. Ask once its pages have been read. */
  async hasMoreThanPages(): Promise<boolean> {
    const document = await this.document;
    const { IsXFAPresent } = (await document.getMetadata()).info as { IsXFAPresent?: boolean };
    return this.hasPinnedFile || !!IsXFAPresent || !!(await document.getAttachments());
  }

  /** Whether pictures fill much of a page, and no scanner has recognised their words. */
  async mayBeScan(number: number): Promise<boolean> {
    const page = await (await this.document).getPage(number);
    const { fnArray, argsArray } = await page.getOperatorList();
    // A picture fills a unit square, so its area is the determinant of the matrix in force.
    const saved: number[] = [];
    let [area, filled, isRecognised] = [1, 0, false];
    const scale = (by?: number[]) => (area *= by ? Math.abs(by[0] * by[3] - by[1] * by[2]) : 1);
    for (const [index, step] of fnArray.entries()) {
      const given = argsArray[index];
      if (step === OPS.save || step === OPS.paintFormXObjectBegin) saved.push(area);
      if (step === OPS.restore || step === OPS.paintFormXObjectEnd) area = saved.pop() ?? area;
      if (step === OPS.transform) scale(given);
      if (step === OPS.paintFormXObjectBegin) scale(given[0]);
      if (step === OPS.setTextRenderingMode) isRecognised ||= given[0] === INVISIBLE_TEXT;
      if (
        [OPS.paintImageXObject, OPS.paintImageMaskXObject, OPS.paintInlineImageXObject].includes(
          step,
        )
      )
        filled += area;
    }
    page.cleanup();
    const [left, bottom, right, top] = page.view;
    return !isRecognised && filled >= SCANNED_SHARE * (right - left) * (top - bottom);
  }

  /** Stops the worker, even if a hostile file has sent it round in circles. */
  close() {
    this.thread.terminate();
  }
}
