# `load` ignores `dynamic_templates`

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** An index has a rule that `*_name` is a `keyword`. A file's `employer_name` is mapped by `load`'s own guess, as `text`. A `term` filter then misses it and a facet is a 400, until a redefinition.

**Cause.** `load` stated every missing field in the mapping, so no field was new to the router.

**Fix.** It sends the templates and an example of each new field to `POST /_evenkeel/dynamic_templates/_simulate`, which answers from the code that maps a write's fields. Values are then spelled for those mappings. `date_detection: false` is obeyed too.

**Test.** `LoadIntoAnIndexIT.aDynamicTemplateMapsAFilesNewFields`; `LoadUnderRulesIT` compares each kind of value with a write.

**Cost.** One request, if the index has templates and the file has new fields. A router of 0.3.0 cannot answer it, so `load` then stops before it writes.
