# Search misquotes the struck words and raised digits of an e-mail

**Found by** an independent test of the clients.

**How it showed.** An e-mail strikes out 400 for 900, strikes out a "not", and has 500 with a raised 1. Search quotes "400900", a live "shall not sublet" and "5001". A saved web page is read alike. It holds with no such markup.

**Cause.** web/src/exhibits/parser.ts `wordsOfPage` heeds no `s`, `strike`, `del`, `sup` or style. Only word-text.ts was given those.

**Fix.** `exhibits/page-text.ts` reads tags and style sheets with the code that a paste uses, and `exhibits/quoting.ts` spells the result for pages and Word files alike. Hidden words are quoted apart, after `[hidden]`. A paragraph of a mail's plain form is left out if it only repeats the page without its striking or raising. A file whose sheet strikes words, and has rules that are not followed, is named as not searched whole.

**Cost.** A plain form that differs from the page in other ways too is still quoted as it stands, beside the page. Words that a page hides until a click or on a wide screen are labelled hidden.

**Test.** The story `wrong/search_misquotes_a_mails_struck_and_raised_figures`, and "a mail or a page is quoted" in `web/tests/search.test.ts`, which failed before.
