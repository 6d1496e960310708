// Requests to this person's own peer, which is all that the page ever talks to.

import { signal } from "@preact/signals";
import { parseWithDottedNames } from "../text/direction";
import {
  address,
  type Answer,
  type Body,
  type Parameters,
  type Route,
  type Trailing,
} from "./routes";
import { holdSecret, signed, signedByKey, storeKey } from "./secret";
import type { Kind, Pass, Problem as Refusal } from "./types";

const RECONNECT_MS = 400;
const LONGEST_REST_MS = 5000;

/** Whether the peer has started again under this page, and waits for its passphrase. */
export const isLockedAgain = signal(false);

/** It is never stored, since a page that was loaded from whoever had the port could read it there. */
let token = "";

/** A browser that has no room to store the key is still in, until the page is reloaded. */
async function keep(pass: Pass) {
  token = pass.token;
  holdSecret(pass);
  await storeKey(pass).catch(console.warn);
}

/** Trades a one-time code for the token, which this browser then keeps. */
export async function enter(code: string) {
  await keep(await (await send("POST", address("enter"), { code })).json());
}

export function isSealed(problem: unknown): boolean {
  return problem instanceof Problem && problem.kind === "sealed";
}

/** Opens a sealed home, which also lets this browser in. */
export async function unlock(passphrase: string) {
  await keep(await (await send("POST", address("unlock"), { passphrase })).json());
  // The peer answers before it has opened the home, and calls it sealed until then.
  while (await get("identity").then(() => false, isSealed))
    await new Promise((wake) => setTimeout(wake, RECONNECT_MS));
}

/** Any site can send the browser here with a token, so none is kept until the peer has accepted it. */
async function enterWithToken(offered: string) {
  await keep(await (await send("GET", address("pass"), undefined, offered)).json());
}

/** Gets the token after a restart of the peer or of the page, and says whether that worked. */
async function reenter(): Promise<boolean> {
  const path = address("reentry");
  const { challenge } = await (await send("GET", path)).json();
  const bySecret = signed(location.host, challenge);
  const proof = bySecret ?? (await signedByKey(location.host, challenge));
  if (!proof) return false;
  const pass: Pass = await (await send("POST", path, { proof })).json();
  // Whoever has the port could otherwise give an open page a secret of his own.
  if (!bySecret) holdSecret(pass);
  token = pass.token;
  return true;
}

/** Anyone can listen on the port of a peer that has stopped, so this comes before any words are sent. */
export async function requireOwnPeer() {
  const challenge = crypto.randomUUID();
  const expected = signed("peer", location.host, challenge);
  const { proof } = await (await send("GET", address("proof", { challenge }))).json();
  if (expected && proof === expected) return;
  const cause = "what answers at this address has not proved that it is your Tideline";
  throw new Problem("unauthenticated", cause, "open Tideline again to let this browser in");
}

/**
 * Takes any secret out of the address, where a route may follow it. Tideline itself only ever puts
 * a one-time code there; a program that drives a browser may give the token.
 */
export async function enterByAddress() {
  const [, kind, secret, route] = /^#(code|token)=(\w+)\/?(.*)/.exec(location.hash) ?? [];
  if (!kind) return;
  location.replace(`#/${route}`);
  // A spent code is no trouble to a browser that is already in, and any other will ask for one.
  await (kind === "token" ? enterWithToken : enter)(secret).catch(console.warn);
}

export class Problem extends Error {
  constructor(
    readonly kind: Kind | "stopped",
    cause: string,
    hint = "",
  ) {
    // A hint that names a command is for people at a terminal.
    const sentences = [cause, hint.includes("`") ? "" : hint].filter(Boolean);
    super(sentences.map((words) => `${words[0].toUpperCase()}${words.slice(1)}.`).join(" "));
  }
}

/** Answers with JSON, a file or nothing, as the route's description says. */
export async function request<T>(
  method: "GET" | "POST",
  path: string,
  body?: unknown,
  signal?: AbortSignal,
): Promise<T> {
  const isSearch = new URL(path, location.href).searchParams.has("words");
  if (body !== undefined || isSearch) await requireOwnPeer();
  const response = await sendWithToken(method, path, body, signal);
  const isJson = response.headers.get("content-type") === "application/json";
  return isJson ? parseWithDottedNames(await response.text()) : (response.blob() as Promise<T>);
}

/** A token lasts only as long as the peer runs, so a refusal of it is worth one more try. */
async function sendWithToken(
  method: string,
  path: string,
  body?: unknown,
  signal?: AbortSignal,
): Promise<Response> {
  try {
    return await send(method, path, body, token, signal);
  } catch (problem) {
    const isRefused = problem instanceof Problem && problem.kind === "unauthenticated";
    if (!isRefused || !(await reenter().catch(() => false))) throw problem;
    return send(method, path, body, token, signal);
  }
}

async function send(
  method: string,
  path: string,
  body?: unknown,
  bearer = "",
  signal?: AbortSignal,
): Promise<Response> {
  if (navigator.serviceWorker?.controller) await dismissWorkers();
  const isFile = body instanceof Blob;
  const response = await fetch(path, {
    method,
    signal,
    // Whoever had the port could have left answers of his own in the cache.
    cache: "no-store",
    body: isFile ? body : JSON.stringify(body),
    headers: {
      authorization: `Bearer ${bearer}`,
      "tideline-stamp": document.getElementById("stamp")!.getAttribute("content")!,
      "content-type": isFile ? "application/octet-stream" : "application/json",
    },
  }).catch(() => undefined);
  // The API never answers with a page, so one comes from another program that now has the port.
  if (!response || response.headers.get("content-type")?.startsWith("text/html"))
    throw new Problem("stopped", "Tideline is not running on this computer", "start it again");
  if (!response.ok) {
    const { kind, cause, hint }: Refusal = await response.json();
    throw new Problem(kind, cause, hint);
  }
  return response;
}

/** The editor has no service worker, so one is another's, and would read every request and answer. */
async function dismissWorkers(): Promise<never> {
  for (const worker of await navigator.serviceWorker.getRegistrations()) await worker.unregister();
  throw new Problem("stopped", "another program has been listening to this page", "reload it");
}

export function get<R extends Route<"get">>(
  route: R,
  ...[parameters]: Trailing<Parameters<"get", R>>
): Promise<Answer<"get", R>> {
  return request("GET", address(route, parameters));
}

export function post<R extends Route<"post">>(
  route: R,
  body: Body<"post", R>,
  ...[parameters]: Trailing<Parameters<"post", R>>
): Promise<Answer<"post", R>> {
  return request("POST", address(route, parameters), body);
}

export interface Listener<T> {
  opened?(): void;
  heard(message: T): void;
  closed(): void;
}

/** A WebSocket that comes back by itself. */
export class Line<R extends Route<"get">> {
  private readonly path: string;
  private socket?: WebSocket;
  private hasEnded = false;

  constructor(
    route: R,
    parameters: Parameters<"get", R>,
    private readonly listener: Listener<Answer<"get", R>>,
  ) {
    this.path = address(route, parameters);
    this.connect();
  }

  send(message: Body<"get", R>) {
    if (this.socket?.readyState === WebSocket.OPEN) this.socket.send(JSON.stringify(message));
  }

  end() {
    this.hasEnded = true;
    this.socket?.close();
  }

  private connect() {
    requireOwnPeer().then(
      () => this.open(),
      () => this.lose(),
    );
  }

  private open() {
    if (this.hasEnded) return;
    const url = new URL(`ws://${location.host}${this.path}`);
    url.searchParams.set("token", token);
    this.socket = new WebSocket(url);
    this.socket.onopen = () => this.listener.opened?.();
    this.socket.onmessage = (event) => this.listener.heard(parseWithDottedNames(event.data));
    this.socket.onclose = () => this.lose();
  }

  private lose() {
    this.listener.closed();
    this.connectWhenUp();
  }

  /** A browser holds back a WebSocket for seconds after a few have failed, but not a request. */
  private connectWhenUp() {
    if (this.hasEnded) return;
    const probe = () =>
      get("identity").then(
        () => {
          isLockedAgain.value = false;
          this.connect();
        },
        (problem: unknown) => {
          isLockedAgain.value = isSealed(problem);
          this.connectWhenUp();
        },
      );
    setTimeout(probe, RECONNECT_MS);
  }
}

/**
 * Makes `work` run one call at a time, with any number of calls meanwhile folded into one more. If
 * there is a pause between calls, it lasts as long as the shorter of the last two did, within limits.
 * So work that is always slow leaves the peer time for the rest, and one stall delays nothing more.
 */
export function coalesce(work: () => Promise<unknown>, pauseMs = 0): () => void {
  let [isRunning, isWanted, earlierMs] = [false, false, 0];
  return async () => {
    isWanted = true;
    if (isRunning) return;
    isRunning = true;
    while (isWanted) {
      isWanted = false;
      const started = performance.now();
      await work().catch(console.warn);
      const tookMs = performance.now() - started;
      const restMs = Math.max(pauseMs, Math.min(tookMs, earlierMs, LONGEST_REST_MS));
      earlierMs = tookMs;
      if (pauseMs) await new Promise((wake) => setTimeout(wake, restMs));
    }
    isRunning = false;
  };
}
