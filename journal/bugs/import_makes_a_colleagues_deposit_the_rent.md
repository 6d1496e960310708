# An import makes a colleague's deposit the rent

**Found by** an independent test of the fixes to imports, versions and kept typing.

**How it shows.** A form has each figure on a line below its label. In an exported file, Ann makes the rent of 300 into 400, and the deposit of 400 into "None". Ben has meanwhile made the deposit 450. The rent then reads 450, with no mark.
The program from before those fixes does it too.

**Cause (likely).** tideline content/diff can keep either the line "400" or the line "Deposit:", and keeps the figure, so the old deposit's digits become the rent's.

**Open.** The story is `wrong/import_makes_a_colleagues_deposit_the_rent`.
