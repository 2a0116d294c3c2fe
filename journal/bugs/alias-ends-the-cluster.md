# One alias request ended every server and router, at every start

Status: fixed
Kind: crash or hang

**Found by** a reviewer of the design.

**How it showed.** An alias whose name was cut inside an emoji was added twice, or 70 aliases with long filters were added. Every node that parsed the definition exited.

**Cause.** Routers committed the text of aliases unchecked. Nodes read it on a loop, with the parser for requests, which refuses repeated keys and more than 500,000 tokens.

**Fix.** `Proposals` reads back each definition before a router proposes it, and `Registry` each template, pipeline, repository and job. Stored text is read without the limits of a request. See [unreadable definitions](../unreadable-definitions.md).

**Test.** `StoredDefinitionsIT` and `StoredDefinitionsTest`. Clusters that 2e4dda70 had left in both states were started, and took writes and alias changes.

**Cost.** A router parses each proposed definition once more. A definition may not grow past 500,000 tokens.
