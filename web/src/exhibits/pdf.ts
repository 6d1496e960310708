// Drawing a PDF. It is parsed in a worker that has no network and no token, and only its pixels and
// its words reach the page: no script, form or link of the file is ever live.

import {
  getDocument,
  PDFDataRangeTransport,
  type PDFDocumentProxy,
  PDFWorker,
  TextLayer,
} from "pdfjs-dist/legacy/build/pdf.mjs";
import workerUrl from "pdfjs-dist/legacy/build/pdf.worker.min.mjs?url";
// Scanners write pictures in these two formats. Importing their decoders puts them in the build.
import "pdfjs-dist/wasm/jbig2.wasm?url";
import "pdfjs-dist/wasm/openjpeg.wasm?url";
import { startWorker } from "./workers";

// The maps of Chinese, Japanese and Korean characters. Importing them puts them in the build.
import.meta.glob("/node_modules/pdfjs-dist/cmaps/*.bcmap", {
  query: "?url",
  eager: true,
  exhaustive: true,
});

/** No page is drawn with more pixels, whatever size it claims to be. */
const MOST_PIXELS = 24_000_000;
/** The peer decrypts a file in segments of about this size. */
const RANGE_BYTES = 256 << 10;

/** Gives the bytes of the file from one place up to another. */
type Reader = (from: number, to: number) => Promise<Blob>;

export interface Drawing {
  number: number;
  canvas: HTMLCanvasElement;
  /** The page's words, unseen, each over its own picture, so that they can be selected. */
  layer: HTMLElement;
  pieces: HTMLElement[];
}

export class Pdf {
  private readonly document: Promise<PDFDocumentProxy>;
  /** Fails once a part of the file could not be read, for which pdf.js would wait for ever. */
  private readonly broken = Promise.withResolvers<never>();

  static async open(bytes: number, read: Reader): Promise<Pdf> {
    return new Pdf(bytes, read, await startWorker(workerUrl));
  }

  private constructor(
    bytes: number,
    read: Reader,
    private readonly thread: Worker,
  ) {
    const range = new PDFDataRangeTransport(bytes, null);
    range.requestDataRange = (from, to) =>
      void read(from, to)
        .then(async (part) => range.onDataRange(from, new Uint8Array(await part.arrayBuffer())))
        .catch(this.broken.reject);
    const BinaryDataFactory = class {
      async fetch({ filename }: { filename: string }) {
        const response = /^[\w-]+\.(bcmap|wasm)$/.test(filename) && (await fetch(`/${filename}`));
        if (response && response.ok) return new Uint8Array(await response.arrayBuffer());
        throw new Error(`There is no ${filename}.`);
      }
    };
    const options = {
      worker: PDFWorker.create({ port: this.thread }),
      wasmUrl: "/",
      BinaryDataFactory,
      useWorkerFetch: false,
      verbosity: 0,
      rangeChunkSize: RANGE_BYTES,
      disableAutoFetch: true,
      disableStream: true,
    };
    this.document = Promise.race([getDocument({ range, ...options }).promise, this.broken.promise]);
  }

  async pages(): Promise<number> {
    return (await this.document).numPages;
  }

  /** Draws a page, or the last if there is no such page, so many CSS pixels wide. */
  draw(number: number, widthPx: number): Promise<Drawing> {
    return Promise.race([this.paint(number, widthPx), this.broken.promise]);
  }

  private async paint(wanted: number, widthPx: number): Promise<Drawing> {
    const number = Math.min(wanted, await this.pages());
    const page = await (await this.document).getPage(number);
    const shown = page.getViewport({ scale: widthPx / page.getViewport({ scale: 1 }).width });
    const room = Math.sqrt(MOST_PIXELS / (shown.width * shown.height));
    const viewport = shown.clone({ scale: shown.scale * Math.min(devicePixelRatio, room) });
    const size = { width: viewport.width, height: viewport.height };
    const canvas = Object.assign(document.createElement("canvas"), size);
    canvas.style.width = `${widthPx}px`;
    const layer = Object.assign(document.createElement("div"), { className: "page-words layer" });
    layer.style.setProperty("--total-scale-factor", `${shown.scale * shown.userUnit}`);
    const textContentSource = page.streamTextContent();
    const words = new TextLayer({ textContentSource, container: layer, viewport: shown });
    await Promise.all([page.render({ canvas, viewport }).promise, words.render()]);
    // A scanned page takes tens of megabytes once it is decoded.
    page.cleanup();
    TextLayer.cleanup();
    return { number, canvas, layer, pieces: words.textDivs };
  }

  /** Stops the worker, even if a hostile file has sent it round in circles. */
  close() {
    this.thread.terminate();
  }
}
