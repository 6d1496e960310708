// The Windows that `packaging/windows/with-wine` provides, and laptops that run on it.

import { execFile, spawn, type StdioOptions } from "node:child_process";
import { connect } from "node:net";
import { userInfo } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect } from "@playwright/test";
import { Laptop } from "./laptop";

export const WINE = process.env.WINE!;
export const PROFILE = `C:\\users\\${userInfo().username}`;
export const INSTALLED = `${PROFILE}\\AppData\\Local\\Programs\\Tideline`;
export const PROGRAM = `${INSTALLED}\\tideline.exe`;

/** Where a file of drive C is on this machine. */
export const outside = (path: string) =>
  join(process.env.WINEPREFIX!, "drive_c", ...path.split("\\").slice(1));

/** Runs a program to its end, and gives what it printed. */
export async function run(...words: string[]): Promise<string> {
  return (await promisify(execFile)(WINE, words)).stdout;
}

/** The same for one that leaves another running, which would hold on to any pipe. */
export function runQuietly(words: string[]): Promise<number | null> {
  return new Promise((ended) => spawn(WINE, words, { stdio: "ignore" }).on("exit", ended));
}

export function isListening(origin: string): Promise<boolean> {
  const { hostname, port } = new URL(origin);
  return new Promise<boolean>((answer) => {
    const socket = connect(Number(port), hostname, () => answer(Boolean(socket.destroy())));
    socket.on("error", () => answer(false));
  });
}

export class WindowsLaptop extends Laptop {
  protected override start(flags: string[], stdio: StdioOptions) {
    return spawn(WINE, [PROGRAM, ...flags], { stdio });
  }

  /** Wine's server closes what a process had open some time after that has ended. */
  override async kill(signal?: NodeJS.Signals) {
    await super.kill(signal);
    await expect.poll(() => isListening(this.origin)).toBe(false);
  }
}
