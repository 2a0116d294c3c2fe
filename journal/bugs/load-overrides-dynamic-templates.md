# `load` ignores `dynamic_templates`

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** An index has a rule that `*_name` is a `keyword`. A file's `employer_name` is mapped by `load`'s own guess, as `text`. A `term` filter then misses it and a facet is a 400, until a redefinition.

**Suspected cause.** `FieldPlan.canAdd` looks only at `dynamic`, and `LoadCommand.load` states every missing field in the mapping.

**To try.** Ask the cluster how it would map each new field, and guess only where no rule matches.

**Test.** `LoadIntoAnIndexIT.aDynamicTemplateMapsAFilesNewFields` is expected to fail.
