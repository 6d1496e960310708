# A returned page number lands in the sentence

**Found by** an independent tester of the clients.

**How it showed.** An export says "[Deed.pdf, p. 12]" after a link, and Cy changes 12 to 14. The suggestion that comes in adds 14 to the sentence's own words, and the link still leads to page 12.

**Cause.** The citation is in the file and not in the document. `placeOn` in `import/markup.ts` takes the change back through that difference, and ignores that its place is not exact.

**Fix.** The places of citations are worked out, where they were found by comparing words. A change that begins or ends in words which only the file has becomes a comment, and is named in the notice.

**Cost.** The page is corrected by hand.

**Test.** The story `wrong/returned_page_number_lands_in_the_sentence`, and `returned-conversion.test.ts`.
