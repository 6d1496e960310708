# The history of permissions differed between laptops

**Found** by an independent test of 0.4.0. Two admins demoted Cy while apart. Each laptop said that the other had removed her, and listed the acts in another order.

**Cause.** The list was sorted by arrival. A demotion took the seat that had last arrived for the one that it closed.

**Fix.** `permissions/order.rs` gives one order: ancestors first, and then by claimed time and id. A change of name follows the permissions that its log had named. A demotion goes by the seats in its own past.

**Cost.** Each list orders the whole ledger, even if it shows only the end. The orders of `excluded` and `moments` were not changed.

**Test.** The story `wrong/permission_history_differs_between_laptops`.
