# A spoilt block made a laptop forget its hub

**Found by** an independent test of the core.

**How it showed.** A disk spoilt a block from before the hub was listed. The laptop then asked no hub for removals, served someone whose removal was waiting there, and was never mended.

**Cause.** The listing could no longer be applied. The record of the hubs in use was kept, but only its former hubs were visited.

**Fix.** A damaged copy uses all the hubs in that record.

**Cost.** None.

**Test.** The story of this name. Also `spoilt_block_makes_a_laptop_forget_its_hub`.
