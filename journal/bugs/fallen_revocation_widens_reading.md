# The fall of a revocation widened what its subject was sent

**How it showed.** The story `access/fallen_revocation_widens_reading`. Ben removed Dee, Ann wrote, and Ann then removed Ben from before he had
hired her. Dee was never a member again, and was sent what Ann had written.

**Cause.** Only the revocations that stand bounded her readable past.

**Fix.** A removed person is sent text only for a seat whose grant stands, and only what every revocation of that seat would allow, standing or
fallen. A fallen removal of a sponsor counts too, if her own removal follows it. What she may *refer* to is unchanged, so she can still hand over
her work, and she applies her removal if she holds its past already.

**Cost.** Someone who was once named by a revocation that fell, and is removed later, is sent nothing that followed the first. If she lacks any
of that she is only warned of her removal, and cannot apply it. A former admin can cause this by signing junk. The audit's check *told* now uses
the narrower bound.

**Test.** `fallen::` in the tests of the sync crate. Only the story was seen to fail before the fix.

**Attack.** A second engineer read the fix, and ran [a wider random test](longer_fork.md), which found no leak.

**A former admin's junk** no longer narrows it, if each remover had seen him removed and had not seen the junk. `fallen::a_revocation_that_a_former_admin_backdates_takes_nothing_from_what_is_owed` fails without that.
