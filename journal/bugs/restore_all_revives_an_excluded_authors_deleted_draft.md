# Restoring revived a draft that its excluded author had deleted

**Found by** an independent test of the clients.

**How it showed.** Ben deleted one draft and renamed another, and all that was excluded. After `restore --all` the first was listed, and the second had its first name.

**Cause.** Restoring copies text, and a document comes back with it. Its excluded name and deletion were passed over.

**Fix.** A document that comes back gets the name that those authors last gave it. If they had deleted it, it is deleted again, and the answer says so; unless a passage of it was asked for by itself.

**Attack.** A tester showed that this overwrote a colleague's later name, and undid her recovery of the document (`lost/restore_all_overwrites_a_colleagues_later_name`). Whatever counts is now left alone.

**Cost.** An excluded renaming or deletion of a document that still counts is only listed, as before.

**Test.** The story `wrong/restore_all_revives_an_excluded_authors_deleted_draft`, which failed before.
