# A server that was declared lost and returned threw away what only it had

Status: fixed
Kind: lost data

**Found by** reading the fix for [running servers that were declared lost](k7-running-servers-are-declared-lost.md).

**How it showed.** All copies of a group were declared lost, and it went on empty. One old disk returned, and nothing kept or mentioned its listings.

**Cause.** A copy that is behind its group's epoch is replaced or deleted.

**Fix.** Before it takes part, a server looks at each copy whose holders, by its own last map, are all gone. It compares that with the group, and sets aside the listings that the group lacks or has in an older version. Health is yellow while those files exist.

**Considered and dropped.** Putting them back by itself could revive listings that a delete by query or a new feed has since left out.

**Cost.** Such a server reads those groups over the network before it joins.

**Test.** `ReturnedServerIT`.
