// The editor. Imports point one way: screens use parts, editor and export, which use text and peer.

import { render } from "preact";
import { App } from "./screens/App";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/text.css";
import "./styles/screens.css";

render(<App />, document.getElementById("app")!);
