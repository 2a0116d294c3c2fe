# One listing failed every restore of its index

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools, in two ways.

**How it showed.** An analyzer strips tags with `<(.|\n)*?>`, and a listing has an inline picture. Snapshots succeeded, and each restore failed whole with "limited to 16 MiB of stack". Either the analyzer had been added after the listing was stored, or a warm router had taken a listing that the cold routers of a new cluster could not: 56,000 characters against 25,000.

**Cause.** A stored listing that passes a limit of steps or bytes loses only the field. The stack could not be treated so, since what fits in it depends on what has been compiled, and servers would have differed. So a restore refused whatever a server might not have room for.

**Fix.** A pattern's depth is now counted too. `MeteredPattern` counts the matcher's open calls at fixed numbers of reads, and stops past a million, which a stored listing's stack holds even if nothing is compiled. Every node stops at the same point, so a restore reads a listing just as a server does. During an upgrade from 0.3.0, whose servers count nothing, the restore waits at such a listing and names it.

A deeper stack alone would have mended only the second way: a listing of 2 MiB needs over 1 GiB. The number of reads bounds the depth without a look at the stack, but would refuse patterns that read much and take no stack.

**Test.** `AnalysisLimitsTest.aRestoredListingLacksOnlyTheFieldWhosePatternGoesTooDeep`.

**Cost.** A pattern looks at its stack about once in 100,000 reads, and is charged four steps for each open call. A listing that an earlier release stored with over about 125,000 repeats of a group loses that field at the next rebuild.
