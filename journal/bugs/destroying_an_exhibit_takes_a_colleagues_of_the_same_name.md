# Destroying an exhibit took a colleague's of the same name

**Found by** an independent test of the clients.

**How it showed.** Two people attached an "Exhibit 7". One destroyed his by that name, and the last copy of hers went.

**Cause.** Namesakes were sought after they had been numbered apart.

**Fix.** For destroying, every exhibit that was ever given that name is a rival. The refusal gives each one's id and who attached it. A numbered name is refused too, since a third namesake can change the numbers. Other changes can be undone, and go by the listed name.

**Cost.** Such an exhibit is destroyed only by its id.

**Test.** The story of this name.
