# A newcomer's lost parcels opened no gap

**How it showed.** A full hub pushed out her work, and a colleague who had not heard of her was not told.

**Who found it.** An independent test of an earlier build.

**Cause.** The hub judged losses by the members whom the visitor knew, and his cursor had passed the loss by the time that he knew her.

**Fix.** A page also says whether anyone's parcels are gone. The laptop remembers that place as it does a stranger's parcel, and asks there again when it comes to know someone new.

**Cost.** A flag in the hub's protocol. A stranger's lost junk, followed by a newcomer, can open one needless gap.

**Test.** The story `wrong/newcomers_lost_parcels_open_no_gap`.
