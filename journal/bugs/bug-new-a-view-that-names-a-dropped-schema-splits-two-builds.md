# A view that names a dropped schema splits two builds

**Found by:** a model that attacked the fixes of upgrades.

**Showed as:** A materialized view says `shop.t.n`, and `t` has since left `shop`, which is dropped. During an upgrade, an `ALTER TABLE` of `t` then has the new node left out: it "plans the views differently".

**Cause:** This build lets a stored definition name any schema, with no gate. a4d8d79 sets the view's successor aside.

**Fix:** No node of that release can join this one's cluster ([801](../801-what-does-an-earlier-version-leave-behind.md)).

**Test:** None in the project, since it takes the last release's program.

**Cost:** The upgrade stops all nodes.
