// The editor. Imports point one way: screens use parts and editor, which uses import and export,
// which use format, text and peer.

import { render } from "preact";
import { pressOneButtonPerDoubleClick } from "./parts/double-clicks";
import { takeDetour } from "./peer/detour";
import { App } from "./screens/App";
import { Blocked, blocksSiteData } from "./screens/Blocked";
import { keepMarksOutOfBoxes } from "./text/direction";
import { showUnseenOnEveryScreen } from "./text/unseen";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/text.css";
import "./styles/formatting.css";
import "./styles/screens.css";
import "./styles/news.css";
import "./styles/viewer.css";
import "./styles/exhibits.css";
import "./styles/review.css";

showUnseenOnEveryScreen();
keepMarksOutOfBoxes();
pressOneButtonPerDoubleClick();
const app = document.getElementById("app")!;
if (blocksSiteData()) render(<Blocked />, app);
else if (!takeDetour()) render(<App />, app);
