# Undoing a choice garbled a colleague's later figure

**Who found it.** An independent test of cards.

**How it showed.** Ann chose 900, Ben made it 950, and she took her choice back. The card did not offer 950.

**Cause.** The old marks were signed again with their old sides.

**Fix.** They also name whoever has changed the sentence since.

**Cost.** None known.

**Test.** The story `wrong/undoing_a_choice_garbles_a_colleagues_later_figure`.
