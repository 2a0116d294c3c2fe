# An unreadable definition is a schema without fields

Some twenty places parse a stored definition, most of them on a loop, where an exception ends the node. Having each skip
the index would risk its listings, since servers clear away what belongs to no index of the map.

So `Schema.parse` never throws. For a definition that it cannot read, it gives a schema with no fields and a `problem`.
Servers store, copy and move the listings as usual, and index no word of them. Routers refuse requests to the index.

That schema has an edition of its own, -1. Its empty search index is thus never taken for the real one: no search is answered
from it, and a release that reads the definition builds the real one from the record store.

A wildcard that selects the index fails, because leaving the index out would give too few hits with no sign of it.
