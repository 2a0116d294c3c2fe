# A bulk in a frozen router's socket followed its alias, and revived deleted listings

Status: fixed
Kind: lost data

**Found by** a tester of the core.

**How it showed.** A bulk through an alias lay in a paused router's socket. Another router deleted its 20 ids, and the alias moved. All 20 came back in the new index.

**Cause.** [The check of the old index](moved-alias-revives-deleted.md) began with the alias's meaning when the handler ran. A router that resumes can take the new map before that.

**Fix.** It begins with the map that the router had when the request reached its machine. A held-up write is also refused if the index that its name then meant is deleted.

The record of [every meaning of a name](../names-and-changes.md) has since replaced that map.

**Test.** `MovedAliasTest.soDoesOneWhoseRouterHeardOfTheMoveBeforeItBegan`.

**Cost.** None.
