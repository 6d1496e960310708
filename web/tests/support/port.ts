// Ports that are still free when a peer starts again. One that the system chose may go to anyone meanwhile.

import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";

/** A port for TCP, which is kept from other tests by holding its number for UDP until this process ends. */
export async function lastingPort(): Promise<number> {
  for (let attempt = 0; attempt < 1000; attempt++) {
    // Above those that browsers refuse, and below those of the Rust tests.
    const port = randomInt(10_100, 20_000);
    const claim = createSocket("udp4").bind(port, "127.0.0.1").unref();
    try {
      await once(claim, "listening");
      return port;
    } catch {
      claim.close();
    }
  }
  throw new Error("No port is free.");
}
